# A MinIO that doesn't sync, or a bucket with versioning, was accepted without a word

**Found by** a model that checked the product against public reports. It was in every release.

**How it showed.** With versioning, every deleted slot stayed, and writes cost the store more and more. The loss in a power cut follows from MinIO's source, and was not shown.

**Fix.** A new bucket is [refused, and one in use fails `doctor`](../unfit-stores.md).

**Tests.** `data::hazards::*`, and `only_a_minio_elsewhere_that_is_seen_to_have_its_default_is_refused`, on a mock, since tests run only on loopback.
