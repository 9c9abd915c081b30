# A false "not found" made a mendable loss permanent

**Found by.** A model tester of replicated stores, who read the code. Distributed MinIO had denied saved files for up to 13 s. A test then showed it.

**How it showed.** A dead node's last segment was unreadable, and the record of its log's end was not found for a few seconds. The segment was put right, and the shards stayed barred.

**Cause.** Only a settler writes that record, so the heir took its absence to mean that an owner or a backup had passed the loss on, and adopted it. An adopted loss is never read again.

**Fix.** A settler's file numbers have their top bit set, so the estate's name says who wrote it. With the record missing, the shards stay pending.

**Test.** `absence::a_loss_can_still_be_mended_after_the_record_of_its_logs_end_was_not_found`.
