# Leads about the job directory that did not reproduce

All three came from a model that tested e13a3b1.

| Lead | Attempt | Outcome |
|---|---|---|
| A superseded founder that continues prints "the job is suspended" while the job runs | A lone founder was stopped, replaced and continued: once with a pending SIGTERM, once with a pending SIGINT, and three times just before the rename of its final manifest. | It never printed that. By reading, it does if it is stopped between the view that suspends its run and its exit. The message is then late, and nothing is lost. |
| An `InputFile` that another NFS client replaces raises `SIGBUS`, which counts as a task's crash | None: no NFS server was available. | By reading it is likely, since the server frees the old file. The job then fails after three crashes, with no wrong result. |
| Where inode numbers differ between mounts, a copied job takes the original's partial file | By reading only. | A differing inode number counts as a transfer, so the copy shortens and deletes nothing. It can rename a file that has no line beyond its snapshot; the original then finds its lines by their digest (R68). |
