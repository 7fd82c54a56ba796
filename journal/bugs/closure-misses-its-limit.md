# A closure of 6 × 10^8 keys missed its limit of 60 s (not reproduced)

- **Found by.** A model that ran `closure.toml` on 12 machines at ce76bf4.
- **Attempt.** `closure-benchmark run --nodes 12 --workers 4 600000000` on 8 CPUs of one host ended after 51 s in its first run, with the exact count and checksum.
  No node exited early. The workers were in tasks for 3% of the time, and waited for partitions for 79%.
- **Likely cause,** by arithmetic. A key costs up to 64 bytes of traffic, and those links carried about 50 MB/s. 6 × 10^8 keys over 12 links then need up to 64 s. The run had taken
  55 s at dfac245, so the limit was at the capacity of the links. The plan was not run again.
- **Fix and test.** None.
