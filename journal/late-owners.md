# Late owners
