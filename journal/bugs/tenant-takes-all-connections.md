# One tenant could take all of a node's connections

**Found by** reading: the manual admitted it. WebSockets and idle connections count toward no limit of their tenant's. At the node's bound, every other tenant's clients waited in the kernel's backlog.
Likewise each process had a bound on its connections to the node, but about ten processes together filled the annexes.

**Fix.** Both are now divided as the node's other limits are: a tenant may hold three times what is still free. A client's connection counts for the tenant that it last asked for, until it closes.
Past the share a request gets 503 without having run, and an HTTP/1.1 connection is closed.

**Cost.** A node's only tenant has three quarters of its clients' connections: 42,000 at a limit of 20,000 descriptors.

**Left.** A connection that has asked for no tenant's function counts for none, but [gives way](stray-connections-fill-a-node.md). [Local disk](tenant-fills-a-disk.md) has a share only in part, and the other limits that docs/internals/sandbox.md lists have none.

**Tests.** `calls::crowding::a_tenant_whose_clients_stay_connected_leaves_connections_for_another`, and the unit test in `runtime/src/sockets.rs`.
