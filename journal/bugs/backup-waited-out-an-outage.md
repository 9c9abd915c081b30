# `backup` and `restore` waited for ever for a store that had gone down

**Found by** a model tester, as a lead. A test that takes the store down after each request in turn showed it.

**How it showed.** Neither command ended if the store went down while it read or wrote the coordinator's state. `verify`, `export` and `revert` read it the same way.

**Cause.** The coordinator's log waits out any outage. The commands watched for one only while they read nodes' logs.

**Fix.** The same watch covers the coordinator's log. The commands fail after 35 s without an answer.

**Tests.** `a_backup_ends_whenever_either_store_goes_down` and `a_restore_ends_whenever_its_store_goes_down_and_can_then_be_finished`.
