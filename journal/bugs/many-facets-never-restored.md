# An object with many facets could never be restored

**Found by** a model tester of the storage core (`many-facets-never-restored`).

**How it showed.** With 2,000 descriptors, an object with 2,100 facets confirmed every write, and was unavailable for good after a failover.

**Cause.** A restore kept each file open until it had finished.

**Fix.** It keeps only the last one open. Patches are sorted by file, so a small object opens each once.

**Test.** `descriptors_do_not_grow_with_an_objects_files`. The tester's case now reads the object 3 s after the kill.

**Cost.** A large object's units arrive out of order, so its restore may open a file again for each 4 MiB.
