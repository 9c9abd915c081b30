# One event

## The fleet
