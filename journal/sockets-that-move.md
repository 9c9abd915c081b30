# WebSockets that outlive their object's process

## The problem

A deploy, a new secret, a drain or a split closed every socket of the objects concerned, with 1006, and their clients came back as one crowd. Yet a client's connection ends at the node
that it came in at, its *entry*, and only the hop from there to the object was lost.

## The rule

Written before the code.

> An object's *guest list* names its hibernatable sockets, each with its tags, its attachment and the number of messages sent on it. The list is committed as part of the object's state,
> only while the object has no instance. It is removed, by a commit that the gate waits for, before the object gets a message or an instance.
>
> A process that finds a list gives the object those sockets before its constructor runs. An entry may join one again only if it has received all that the list says was sent, and has no
> message in doubt. A message is in doubt from when the entry sends it until the owner says that it was taken, or that it was not.

A planned hand-over stops the object and then writes the list. An object that falls asleep by itself gets one too. So a failover or a crash keeps the sockets of sleeping objects by the same rule.

**Why a quiet socket of a waking object is closed.** We had planned to keep any socket with no message in doubt. But a seat map can commit a sale, answer the buyer through one node, and die before
its broadcast reaches another. To that entry the socket was quiet, and its client would show the seat as free for good. Only a saved record of each frame, or of its absence, can tell. Saving
each frame would make every broadcast a write. Saving their absence is the list.

| Invariant or promise | How it could break | What prevents that |
| --- | --- | --- |
| 1. The gate | A socket's last frames are read after the cut, when its calls' gate is shut | They pass the same gate of the same grant. Only calls are cut, and no instance follows the abort |
| | The object wakes and sends, and its node dies with the list still saved | The list's removal is a commit, made when the ring shows the instance. All output drains the ring first, and so does the word that a message was taken |
| 2. The fence | An entry joins a deposed owner, or two owners | Joining is a call, routed, admitted and gated like any other. An entry has one line for a socket at a time |
| 3. No stale output | An attachment is older or newer than the state beside it | They are one chain of commits, and no code has run since the list. A revert or an import drops the list |
| 4. One process | A message reaches the old instance after the new one exists | Messages are let in only while the grant serves, and count as calls in flight until taken |
| 5. At most once | A message is sent again that had run | Only after the owner has said, behind its gate, that it took no more. A socket with a message in its process, or a handler still running, is left off the list |
| 6, 7. Files | A missing list is taken for something | It only closes sockets |
| No lost frame | workerd had frames queued when it was aborted | The abort first shuts the input gate and waits for each socket's queue. One that doesn't empty is left off the list |
| | Frames are lost between owner and entry | The entry's count must reach the list's |
| | The new instance broadcasts before an entry is back | Its sockets exist from its start, and queue what they are sent |
| No old code after a deploy | A held message is let in late | The grant never serves again. The deploy waits for it as before |
| Rolling from 0.3.0 | It meets a list, a new record or the glue's header | All three wait for format 3 |
