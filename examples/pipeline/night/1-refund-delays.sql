-- This must happen only once, which its request id ensures.
UPDATE scans SET charge = charge - 1.00 WHERE day = DATE '{day}' AND dwell_minutes > 600
