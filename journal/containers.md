# An image and a manifest

We had no container engine, so these were checked in parts:

| Check | Result |
| --- | --- |
| `dockerfile-utils lint`, which CI repeats | Clean |
| `kubectl apply --validate=strict --warnings-as-errors` on a real API server of Kubernetes 1.34, with no kubelet | All seven objects were created |
| A node and a coordinator, each as process 1 of its own namespace: user 65532, no capabilities, `no_new_privs`, a read-only root, and only the manifest's variables, with loopback addresses and a folder for the bucket | Both became ready, the ticket shop was deployed and served, and both ended with status 0 on SIGTERM |

Not checked: the image's build, the cluster's DNS, a CPU quota, and any runtime's own profiles.

## Choices

- **StatefulSets, though nothing is kept on a disk.** After a loss of power, a new leader confirms no change until a coordinator runs at an old address, or every old node is back by name.
  With a Deployment's random names the operator would have to run `declare-dead`.
- **Nodes advertise their pod's address, and coordinators a name.** A restarted node must be reached at once, and a cached name could lead to its old pod. A restarted coordinator usually only stands by.
- **No seccomp profile of our own.** It would have to be installed on each machine, and we could not try it. Tenants' code is under the node's own filter either way.
- **`enableServiceLinks: false`,** since a Service named `leasehold` would otherwise add variables that start with `LEASEHOLD_`.
