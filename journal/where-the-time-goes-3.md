# Where the time goes, on c87a65d0

## Question

The fixes for large data, memory and saturated nodes changed how every search sends. Does the full plan still run at the largest size available, with exact answers, no restart, no eviction of a healthy node and no killed leaver?
Do a table and a closure that start on one node end, and does a table under churn, pauses and crashes save its snapshot on time? One host cannot show the cost of a real packet.
