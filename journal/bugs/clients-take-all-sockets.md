# Clients took all sockets of a node, and a tool had too few

**Found by** a model that tested a low hard `ulimit -n`.

**Symptom.** With 24 sockets and 32 idle clients, no node joined and no tool connected. With 12 sockets and 20 nodes, `status` listed
healthy nodes as unreachable, and `client` never answered.

**Cause.** A connection between a client and a node never closes for idleness, and a process at its limit neither accepted nor dialed.

**Fix.** At its limit, a process resets its longest idle connection of that kind, and the client repeats its requests on a new one. A node
does so at once for its own dial. For an accept the connection must have lasted for the stall timeout, and for a client's dial two ticks, so
that each is served before it is replaced. A tool asks the members in batches of half its sockets.

**Rejected.** A quota for clients: the excess ones would never be served. Eviction alone for `status`: the connection of the slowest member
is the longest idle one.

**Cost.** Beyond the limit, clients take turns, and a joiner waits for its turn among them. A tool that needs several batches dials again
for each request.

**Test.** `test_idle_clients_do_not_prevent_a_join`, `test_more_clients_than_sockets_are_all_served_exactly_once`,
`test_status_with_fewer_sockets_than_nodes_reaches_every_node`, `test_client_with_fewer_sockets_than_homes_reaches_every_object`.
