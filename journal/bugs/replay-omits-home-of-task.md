# The replay lost the updates of an object whose home a task had chosen

- **Found by.** A model that tested with real processes.
- **Symptom.** After `lifeline restart`, up to 9 of 10 registers that tasks had created with `this_node` were 0.
- **Cause.** The journal kept only the binds of the first set-up code. The repeated task bound the name to another home.
- **Fix.** R91: the shard of the name records the home when it tells a client. That covers every binding without a limit, whoever has made it.
- **Cost.** None: the client's query for the home was a step already.
- **Test.** `RestoresTheHomesThatTasksHaveChosen`.
