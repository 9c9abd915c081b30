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

## What we didn't build

| Option | Why not |
| --- | --- |
| The entry keeps each socket's tags and attachment | The constructor would run before the last entry is back, and an attachment could be older than the state beside it |
| A hidden SQL table, written at each change | Every accept and every attachment would be a write, and it still says nothing of frames |
| Sockets imitated in the glue | We would have to copy workerd's hibernation, automatic responses and closing handshake |

## What changed as we built it

**The list is made before the abort.** The first form (75fb9a0) listed the sockets afterwards. But workerd spends about 0.2 ms of CPU on each socket that it aborts. A deploy with 20,000 kept the process busy
until its node took it for stuck, and 12,200 closed. Now the node shuts the object's input gate, takes the list, and only then aborts. A process with a crowd is ended instead.

**A socket whose client has spoken returns first,** since that client is waiting for an answer.

**A move that cuts work closes all of that object's sockets.** The table above missed [a frame that was owed and not yet sent](bugs/cut-work-keeps-sockets.md).

**The placement rules that spared sockets are gone** (72e537b). A crowd's move now closes nothing, but it isn't free: its messages waited for seconds, until [broadcasts were rebuilt](broadcasts.md#through-a-deploy). One room of 19,950 paused for 9.0 s at a deploy and 14.2 s at a drain, in a development build on a busy machine.

## What tried it

- A model of the rule holds in all 101,279 states, and catches each of 4 broken forms of it.
- The chat checker follows each socket's frames across moves. It catches the flaws `socket-drops-message` and `socket-repeats-message`.
- PartyServer and the agents SDK keep their connections through a deploy and a drain.
- A chat kept its promises with an entry of 0.3.0 and a new owner, and the other way round.
- A model tester sent 23,383 messages through 33 deploys and 7 faults, and none was lost or repeated. In other trials it found the cut work, and that a slow constructor closed its object's sockets. Both are fixed.

## What is left

- We aimed at a pause of 2 s with 20,000 sockets, and missed that on a busy machine. We have no figure from a quiet one, or from a release build.
- A [relay](bugs/relay-outlives-deploy.md) stays on its old code if it got the socket through a service binding.
- An object may get no `webSocketClose` for a socket that couldn't follow it.
- Sockets that are [still returning](bugs/slow-reader-closes-room.md) from one move may close at a deploy.
