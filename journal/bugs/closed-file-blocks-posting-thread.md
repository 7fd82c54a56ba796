# The close of a file blocked the thread that posted the next operation

**Found by** the succession simulator, which deadlocked within 4,000 seeds from 28200000.

**Cause.** `BackgroundThread` destroyed a completed operation while it held its mutex. The last operation of a session owns the client log's file, whose close waits for an NFS server. The network thread needs that mutex to post.

**Fix.** The operation is destroyed before the lock is taken. There is no cost.

**Test.** `BackgroundThread.AcceptsOperationsWhileItDestroysOne`.
