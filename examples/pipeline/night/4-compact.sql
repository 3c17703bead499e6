OPTIMIZE scans WHERE day = DATE '{day}'
