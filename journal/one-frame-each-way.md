# A plain call as one frame each way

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
