# Silent uploads used up a tenant's turns

## How it showed

Found by a model tester of deploys. Eight uploads whose clients went silent halfway were never given up, and every later deploy
through that node got 429.

## Cause

The limit of 60 s on a silent body was at the functions' door, and not on the API's.

## Fix

Every body that the API reads has that limit, D1's transfers and R2's puts included.

## Test

`silence::tests::a_slow_body_is_waited_for_and_a_silent_one_is_not`, on paused time. It doesn't show that the router has the
limit, which only the two-minute case did.
