# Alarms that end their process

## The problem

workerd counts an alarm's retries in memory. A handler that loops is killed with its process, so the count was lost each time, and
the node woke it for ever. Each run reset every other object in that process. Cloudflare gives up after six retries.

Counting is easy, and blame is not. A process that doesn't yield can't be asked who is running, and the last alarm to begin need
not be the one that loops.

## Options

Only the last was built. The others fail on the cases named, which are reasoned and not measured.

| Option | Why not |
| --- | --- |
| Charge every alarm that was due | A neighbour whose alarm awaits a slow server is due at every end, and would lose it |
| Run suspects' alarms one at a time in the shared process | A request or timer of any other object can still end it. Excusing those ends would excuse all in a busy process |
| A process for each suspect | After 30 s of looping, a thousand alarms may be due |
| **Split the suspects eight ways, and charge only one that is alone** | Chosen. An end costs at most 8 processes, and 1,000 suspects come down to one in four splits. The culprit also stops harming its neighbours |

## Details that mattered

- The alarm is deleted through an inert instance, before the grant. Skipping the handler would not do, since the constructor may be what loops.
- The capture library used to abort on a bad disk, which looked like a crash of the tenant's making. It now exits with a code.
- The count is not stored. A move gives the alarm seven more runs, as it does one that throws, and no format changes.
