# The controller

## The problem

On 100 borrowed machines, 80% of the slowest writes spent most of their time on one whose host was taking over a quarter of its cores. The leader went by CPU, and such a node looks half idle.
On 12 machines, after handlers had learned to [avoid slow nodes](where-a-handler-runs.md), three or four were slow at any time, for minutes. They had delays of 11 to 37 ms where the others had 2 to 5.5,
kept their objects, and were behind 74 to 82% of the slowest 1% of writes. In an opening, the leader ordered the split after 0.85 s, most of it reporting, measuring and planning.

## How it could break a promise

| Promise | Risk | What holds it |
| --- | --- | --- |
| The seven invariants | None. Placement only proposes, and each move is an ordinary recall | |
| A settled scribe's logs go only when nobody uses them | The list of lagging nodes changes an owner's advice between two maps | It only reorders the nodes of the newest map that the owner has, and any choice of scribes is safe |
| Pending work finishes | More moves | A move for slowness is not urgent, so it waits for that work as any other does |
| One tenant can't hurt another | It keeps its own process full, so that the node is emptied | Only the wait for cores moves other groups. A full process moves its own group's shards |
| A roll | A node of 0.5.0 reports no delay, and its leader ignores the new fields | Such a node is judged by the delay that its CPU foretells |
