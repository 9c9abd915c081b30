# What became of the leads on calls and connectors

Model testers of 2a23c7f saw each of these once, or only read it.

| Lead | Outcome |
| --- | --- |
| Stale parameter types; a keeper that is cut off; an attachment's name; D1's exports; `r2 bulk put` | Fixed: [1](prepared-statement-mislabels-columns.md), [2](session-keeps-old-database.md), [3](inline-file-loses-its-name.md), [4](long-d1-import-fails-yet-commits.md), [5](r2-key-loses-its-query.md) |
| A `DOMException` in a socket's attachment becomes an `Error` | Open, with no test. Run under Node, the encoder that carries attachments through a hand-over keeps its name and message, and loses its class and `code` |
| The agents SDK doesn't know our reset error | Open, with no test. By its source it looks for "reset because its code was updated", and ours says "because it moved or its code was updated". We did not try what it then does. Putting the two causes the other way round would match |
| `503 the store is unavailable` is undocumented | The manual has it now. By reading, it comes before a key is written |
| A function that fetches its own zone blocks itself at the door | Open, and only read. `Ingress::way` admits the inner request as if it came from outside, while the outer one keeps its turn |
| An instant step with an inner step lost a race, once | Not seen in 30 runs and their replays. That build collected garbage as such a step ended, for [a check that is gone](workflow-inner-steps-in-replays.md). That this was the cause is a guess |
| A deleted function's handlers used its database and mail 9 s later | Not tried |
