# A plain call as one frame each way

## The problem

In 0.3.0 one RPC was 29 Cap'n Proto messages and seven wake-ups of workerd. A prototype that sent plain calls as one JSON frame each way, on WebSockets
that the glue served, took 28% off the main job's CPU. The plan was to build that, with its own encoding, tickets, pipelining and errors.

**It was not built.** Letting a call's last messages wait for the next call, which was done just before, removes the same wake-ups. Of what was left, the
objects' share could be had inside workerd's own protocol, and the callers' share is too small for a second way to call.

## The carriers

Each end by itself, on bare workerd with a mock node: three processes for each row, called in turn so that caches are cold, on four cores of a
busy 32-core EPYC virtual machine. Cells are that process's CPU in µs a call, in three rounds. None of the JavaScript carriers checked its values or handled errors.

| Into the object | RPC | `fetch` |
| --- | --- | --- |
| Cap'n Proto, ended after 4 ms | 418; 450; 450 | 573; 641; 634 |
| Cap'n Proto, ended with the next call | 350; 378; 380 | 466; 522; 496 |
| A socket for the process, and a native call from the glue | **479; 502; 521** | 561; 656; 640 |
| The same, with a kept stub and only text in that call | 452; 468; 485 | 554; 591; 601 |
| A socket for each object, whose glue calls the method | 241; 278; 272 | 359; 407; 392 |
| Opening and closing that socket | 760; 806; 840 | |

A socket for the process, which one study had recommended, is worse than what it would replace. A socket for each object repays its opening after seven calls, and a cart gets about three.
It would also have to imitate resets, method lookup and incoming requests.

workerd's source then showed that a session's first capability takes any number of calls. A second set, with six processes a row:

| Into the object | RPC |
| --- | --- |
| Cap'n Proto, ended with the next call | 271; 272; 277 |
| With no answer to the session's opening | 267; 268; 270 |
| With the object's stub kept | 256; 257; 259 |
| **With the session kept** | **188; 186; 192** |
| A socket for each object | 186; 199; 201 |

So the cost was never Cap'n Proto's. It was that of starting and ending an event. A kept session costs nothing to open, and values, errors, gates and resets stay workerd's own.

| Out of a handler, with its whole request | RPC | `fetch` |
| --- | --- | --- |
| No call | 340; 372; 376 | |
| Cap'n Proto, ended with the next call | 629; 710; 681 | 718; 759; 789 |
| A socket for the process | 591; 630; 651 | 645; 676; 696 |
| Kept-alive HTTP | 611; 653; 641 | 605; 663; 679 |

Most of a call's cost here is waking up for its answer. A socket for the process can't tell the node that a request was cancelled, which overload control relies on.
HTTP can, but takes a connection for each call in flight. Either would have to imitate an RPC's promise.

With the real glue, a packed `fetch` costs 1,008; 941; 910, against 779; 714; 684 by HTTP with no address. Packing as text saved 40 µs, making no `Request` 25,
and not keeping the request 45. None is 1% of the main job, and none was kept. Making a stub costs about 65.

## What was built

- **Kept sessions.** They are the owner's switch's affair alone, so callers on 0.3.0 get them too. An object's first RPC is relayed as before, so that one which is seldom called is not woken once more to end a session.
- **The owner ends a packed `fetch`.** Its acknowledgements woke the object's process a second time, and crossed the trunk and back.
- **A caller's switch ends an answered call** without waiting for the owner's last word.
- **"Accepted" travels with the answer,** unless a call waits behind it on its stub. Delaying it always would have put a burst's calls 4 ms apart.

One session for all of an object's calls at once would have been simpler to keep. By workerd's source it is wrong: see "Running unchanged" below.

## In the product

Development builds side by side on four shared cores: one node, 12 shops, 200 requests/s each. The mix is four looks at seats, one at a cart and one hold.
Cells are CPU µs a request, in three rounds. The machine was busy, so only rows of one run can be compared.

| Run | The mix | Node | Handlers | Objects | All |
| --- | --- | --- | --- | --- | --- |
| 1 | Before any of this | 1,266; 1,247; 1,229 | 1,113; 1,064; 1,221 | 1,018; 968; 1,099 | 3,397; 3,279; 3,549 |
| | Late ends | 1,118; 1,110; 1,042 | 1,070; 998; 1,115 | 836; 802; 918 | 3,024; 2,910; 3,075 |
| | And callers' tasks in the one queue | 981; 990; 955 | 1,024; 979; 1,112 | 844; 801; 912 | 2,849; 2,770; 2,979 |
| 2 | The last row again | 806; 830; 853 | 888; 812; 869 | 764; 734; 761 | 2,458; 2,376; 2,483 |
| | **And what was built** | 813; 834; 854 | 893; 815; 870 | 669; 645; 691 | 2,375; 2,294; 2,415 |
| | The JSON prototype in its place | 615; 634; 668 | 712; 679; 802 | 730; 621; 686 | 2,057; 1,934; 2,156 |

On one node this takes 9–12% off objects' processes, which is all that the prototype took there, and **3% off the whole**. I had expected the node to gain too, and it did not.
The prototype is still 11–16% cheaper, about half in handlers and half in the node. That is a bound: it routes nothing, keeps no order and has no fall-back.
The node's profile of the difference is flat. For each call it is about three times as large for a `fetch` as for an RPC, so a plain `fetch` by kept-alive HTTP is what to try next.

With three nodes, where calls cross the trunk, it takes **8% off the median**. These are release builds of 2edf9c6 and 8362119 in turn, on an otherwise idle 32-core EPYC
virtual machine, with `cargo xtask bench many-tenants --no-floor --rounds 1 --nodes 3 --rate 3300 --seconds 10`. Every answer was checked, and none gave up. The peak and one hot object were not measured.

| | Before | After |
| --- | --- | --- |
| CPU µs a request | 2,648; 2,446; 2,498 | 2,262; 2,287; 2,392 |
| In the node | 907; 880; 896 | 822; 827; 877 |
| In workerd | 1,736; 1,560; 1,596 | 1,433; 1,453; 1,509 |
| Write p50, ms | 21.2; 18.4; 19.7 | 17.4; 17.7; 18.7 |
| Write p99, ms | 47.6; 42.0; 42.0 | 38.9; 37.9; 42.0 |
| MB a node | 4,349; 4,236; 4,238 | 4,221; 4,426; 4,435 |
| Processes a node | 235; 227; 227 | 226; 235; 239 |

## How it could break each invariant

Written before the code.

| Invariant or promise | How it could break | What prevents that |
| --- | --- | --- |
| 1. The gate | An answer on a kept session is taken for another call's, and passes the wrong gate | A session serves one call at a time, of one class and id. The answer is routed by its question, to its own line and that line's gate |
| | The owner acknowledges a body, and the object acts on that before the gate | An acknowledgement goes in, not out, and is sent only once the caller's node has taken the response |
| 2. The fence, 3. No stale output | A session outlives its shard's ownership | A session gives no right to call. Each call is still routed, admitted and gated |
| 4. One process | A session leads to an instance whose grant has ended | A new event would reach the same instance. When workerd ends that, it breaks the session, and the node drops all of the object's |
| 5. At most once | A call that meets a broken session is sent again | It never is. It fails as one in flight at the reset does |
| 6, 7. Files | Nothing stored changes | |
| Order on a stub | A call on a kept session takes fewer turns of workerd's loop than a new event, and overtakes it | A kept session is used only once the process has been heard from about the object's latest new event, or a later one |
| Running unchanged | Two calls in one session share a membrane, so workerd unwraps a stub that goes from one to the other, and the switch refuses it | Only a call with plain arguments gets a session, and only a plain answer gives it back |
| | A session whose first method is marked `retryable` refuses others | A session is for one method |
| | An open session looks like pending work, delays sleep, and is one event in a tail | Spare sessions end after a short time and before a look. A tailed process has none |
| Rolling from 0.3.0 | Its nodes misread a message, or take an early hang-up for a client that has left | Sessions end at the owner's switch. The early hang-up waits for format 3 |

The differential suite runs its RPC cases both ways, where a coin for each call had been planned: once as an object's first call, and once after others.
In a trial on two nodes, 5,000 bursts of 20 mixed calls kept their order, 60 calls just after a timer's abort all reached the new instance,
120,000 calls in kept sessions left memory level, and objects were asleep 11 s after their last call, where it had been 10.5.
