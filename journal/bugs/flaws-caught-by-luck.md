# The simulation caught five broken variants only by luck

**Found by** CI, after a change to the log's writer had redrawn every seed.

**How it showed.** No seed of 5,000 caught `trusts-listing`. Four other searches took 3 to 6 minutes each.

**Cause.** The variants are still harmful, but in each case a second defence covers for the first unless several things go wrong together.

| Variant | What covered for it | The scene | Seeds that catch it |
| --- | --- | --- | --- |
| `trusts-listing` | The owner's last report says where to look. A settler that errs reads again for a minute, and a later one gets it right once listings are back | The owner trims past its report, and listings stay blank | 24 of 24 |
| `no-second-look` | The same later settler | Every seal is slow, and the owner writes and trims on | 16 of 16 |
| `early-grant` | The island's unsaved writes hold its reads up | The island gets only reads | 24 of 24 |
| `sweep-asks-nobody` | An owner is settled no later than its scribes | Only its seals are slow | 16 of 16 |
| `trusts-404` | Nothing: the lie seldom meets a failover | It always does | 8 of 16 |
| `anchor-stays`, in the scene of an old copy | A busy node's own slots. The search took 195 s of the test's 480 | Clients rest from before the copy until the swap | 6 of 16 |

`no-second-look` also turns the seal's second mark off. It failed 5 of 1,600 seeds, and two of the three whose logs we read had a store that ignored conditions. So it was often caught for the wrong reason.

**Fix.** `testing/sim/src/scenes.rs`, and `write_again_on_an_old_copy` in `testing/sim/tests/swaps.rs`. The checker is the same.

**Tests.** `is_caught::` for each variant, and `every_scene_keeps_every_promise`.

**Wrong guesses.** Four of the first five scenes caught nothing. Two ended their lie after 10 s, which made the mistake a stall. One let the island write. One held up the sweep together with the seal.
