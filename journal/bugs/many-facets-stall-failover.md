# An object with 20,000 facets took over 15 s to fail over

**Found by** a model tester of disks and large objects.

**How it showed.** 800 MB in 20,000 facets were served 19 to 25 s after the owner was killed. The same data in 30 facets was in time.

**Cause.** Each frame of a stored patch, of 256 KiB of pages, repeated the name, cut and length of every file. The list was longer than the pages. Writing, merging and restoring all cost files times frames.

**Fix.** From format 4 only a patch's first frame has the whole list. The others name the files whose pages they hold. A merge keeps each input's list apart, and looks up only the files that a step touches,
since a later patch may cut a file in which it has no page. That half holds in every format.

**Rejected.** Longer frames for objects with many files. A search for a page relies on a bound on a frame's length, and readers refuse one of over 4 MiB, so it would have gained a factor of six at most.

**Tests.** `on_demand::a_patch_lists_its_files_once_from_format_4_and_in_each_frame_before`, whose second half shows the old cost. The tester's case now fails over in 6.7 s, on four cores of a busy machine.

**Cost.** 0.4.0 can't read such a patch, so it waits for format 4. Patches from before stay as they are until a merge rewrites them. A frame is now checked only against the part of the list that it repeats.
