# The schedule format

Problem: the simulator, the local launcher and 1,000 launchers on separate machines must apply the same churn, and the last
kind shares neither a directory nor a control channel.

- **Rules, not a list of events.** A churn run must last as long as the job, whose duration is unknown, so rules repeat without
  end and the expansion is lazy. That also lets `run` resolve `coordinator` and `voters` when their time comes. Launchers on
  many machines refuse those two, because they could resolve them differently.
- **Own random selection.** `std::shuffle` and the distributions differ between standard libraries, so the expansion uses the
  raw output of `mt19937_64`.
- **Slots.** `contiguous` by instance number would mean "started together". Managers reclaim adjacent machines, so each instance
  takes the lowest vacant slot, and the slot gives machine, port and CPUs. Holding a leaver's slot for its whole notice was
  rejected: with a change every 5 s and a notice of 10 s, pinned nodes would share CPUs while others are idle. A slot is free
  after its leave, and the launcher picks a free port if the leaver is still there.
- **Percentages refer to the initial size**, and round in the same way for joins and leaves, so every churn cycle ends where it
  began, also with one node.
- **Seeds.** Fixed seeds are gone after the first "oldest" reclaim. Each launcher knows from the expansion which slots are live,
  and gives a joiner six of them. A launcher whose machine has no node would never learn that the job has ended, so each follows
  the job as a client.
