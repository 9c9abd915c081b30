# Connections that asked for no function could fill a node

**Found by** reading, when [tenants' connections got shares](tenant-takes-all-connections.md).

**How it showed.** A client that asked for an unknown host every minute kept its connection for good, against nobody's share. With enough of those, every tenant's clients waited in the kernel's backlog.

**Fix.** The node lists the connections that have yet to ask for a tenant's function. When a client waits for a place, the oldest of them is closed, if it is 2 s old.

**Rejected.** A share for nobody. Every connection begins as nobody's, so the strays would fill that share and keep out all new clients.

**Test.** `listener::tests::connections_that_ask_for_no_function_give_way_and_a_tenants_do_not`.

**Cost.** A lock and a map entry for each new connection. At the bound, a client whose handshake takes over 2 s can be closed. None of its requests has run.
