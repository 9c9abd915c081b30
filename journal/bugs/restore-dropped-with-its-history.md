# An object went on unrestored if its history was lost

**Known since** history was built, as a choice.

**How it showed.** `onNextSessionRestoreBookmark` returned, and the store then lost a file of the history. The next session had the state that the object had wanted to be rid of. Only the node's log said so.

**Cause.** A promise that could not be kept was dropped, so that the object could be served at all. That takes a missing file as leave to serve another state, against invariant 7.

**Fix.** The promise stands, and calls fail with the reason, as for any damaged object. It is served again once the files are back, or once an operator has replaced it by `import --replace` or `revert` from a backup. Its own `export` will do for that.

| Other way | Why not |
| --- | --- |
| Drop it if `history/since` is later than the promise | That file is made anew when it is missing, so losing the whole folder would still be silent |
| Apply the undos before the call returns, and keep the result | A second copy of the whole object in the log, for a window of seconds |

**Cost.** An object also needs an operator if its promise is in the backup that a cluster is restored from, or if `--history-days` is set to 0 meanwhile. A promise normally stands for about a second, and [no longer waits for a call](restore-waits-for-a-call.md).
`verify` doesn't name such an object. The node's log does, at each try.

**Test.** `an_object_whose_history_is_lost_before_its_restore_is_not_served_as_it_was`, which uses both remedies.
