"""What the scripts of tests/bugs share."""
