# Followers under real losses of power

## The question, written before the run

A killed process leaves its page cache, so one machine can't show that a follower's journal is really synced. Does any confirmed write go missing when all nodes lose power at once, and what they had not synced is dropped?
And would the rig see it if one did? Five nodes are the fewest with three followers for each owner and a choice among them.
