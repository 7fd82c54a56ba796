# Worker processes shared file offsets and locks

**Found by** a model that tested 4558818.

**Symptom.** Two workers that read a file which a module had opened gave a wrong sum. A worker that was killed while it held a `multiprocessing.Lock` blocked all others forever.

**Cause.** Workers were forked after the search was loaded, unless that had left a thread or a child.

**Fix.** A readable descriptor or a writable shared mapping also makes each worker load the search itself. See ../independent-workers.md.

**Cost.** Such a search takes its loading time and memory in each worker.

**Test.** `test_each_worker_has_its_own_file_offset`, `test_each_worker_has_its_own_lock`, `test_workers_share_no_file_that_make_search_has_opened`.
