# Founding and joining

**The problem.** On `882a4c8`, adding a node took six steps. The operator edited the topology, applied it, and made the node's
private key on their own machine, before copying five files to the host. A new cluster also needed `disk found` on every host,
exactly once. A founding disk votes although it is empty, and only a comment kept that command out of start-up scripts. A Compose
or Kubernetes file has no place for a step that runs once: whatever it runs, it runs again on an empty volume.

We had made that mistake ourselves. The demo and `lab nodes` founded any node whose folder was missing, so deleting one node's
folder under `demo --keep` founded it a second time. Its peers then set that disk aside, but only because they remembered the first.

## The rule

**Only the process that has just created a cluster's certificate authority may found disks under it, and it founds each node at most once.**

That process is `edgeward init`. Its list of nodes that are still to be founded is in memory, and a node leaves the list before its grant
is sent. The joining node never saves the fact that it is a founder: it makes the disk at once, in the same process. So no file can be
restored, and no command replayed, to found a node again. A second `init` needs a new authority, whose certificates the first cluster refuses.

## Options

We built only the last.

| option | verdict |
|---|---|
| A flag or variable, such as etcd's `initial-cluster-state=new` | It stays in the file, and is there when the volume comes back empty. |
| An empty node asks its peers whether it has been seen | [Rejected before](routing.md): a zone that has lost every disk agrees that it has not. |
| Empty nodes wait, and `init` calls them, as in CockroachDB | A job that runs `init` again meets wiped nodes that look new. A marker in the secrets folder would stop that only until the folder is restored from a backup. |
| `init` writes a bundle for each node, to be copied | The bundle holds the node's private key, and founds it again whenever it is unpacked. |
| The token holds a certificate authority that is limited to one node's name | The node's certificate would end when that authority does, so the token could not expire. |
| Nodes pass requests on to the operator through the catalog, like Kubernetes' signing requests | It needs no open port on the admin machine. But it needs a route without a token on every node, and cannot found a cluster, which has no catalog yet. |
| **Nodes connect to the operator's command** | One exchange serves both founding and growth, and running nodes gain no route. The authority's key is on one machine. |

The price is that `--join` names the admin machine and not a node. Hosts must reach one port there while they join, so joining
cannot be left to an autoscaler unless something runs `cluster invite` for it.

The token holds a 128-bit secret, and a hash of the listener's certificate. The node checks the hash before it sends the secret. An
invitation's token admits one node. That of `init` admits each node of the topology once, because a token for each would have to be
matched with its host by hand. Whoever steals it can take a node's place first, and the real node is then refused and says so.

## What we had wrong at first

- We meant `invite --replace` to let a node keep its disk. But a wiped host that has joined a second, mistaken `init` has a founding disk with
  the same cluster ID, and a new certificate would have brought it in. A node now joins only with a data folder that has never held a disk.
- Two invitations could give the next number to two hosts, and the second would have passed as a change of address.
  `ApplyTopologyFile` now compares the catalog's version.
- A node chooses its own host name, which goes into its certificate. It could have chosen the name by which peers know another node.
- Our first check of the demo read the disk's label, and passed with the bug planted: the peers had already had that disk set aside. The tests now read
  which disk a node opened first.

## The tests

`crates/cli/tests/processes/joining` starts nodes with the printed command, and as the systemd unit, the Compose file and the Kubernetes file say, reading each
from `deploy/`. `init` is kept running with a live token, which is the worst case. Each test wipes a node's data, then its secrets too, and then the data of
the whole zone. The tests of `dev`, `demo` and `lab nodes` each wipe a node too. We planted five bugs, and each failed a test:

| planted bug | caught by |
|---|---|
| A node with `--join` founds any empty data folder | all four ways of starting |
| `init` admits a node twice | the same, at the wipe of both folders |
| A node joins with a used data folder | the test of a second `init` |
| `local` founds a node whose folder is missing, as it used to | the tests of `dev` and `demo` |
| The catalog's version is not compared | the test of two edits |

## What is left

- An operator who holds `ca.key` can still defeat the rule on purpose, by making disks with `init --here` under a throwaway authority, and starting them with the
  real certificates. The lab does just that on several machines, where `lab run` and `lab nodes --found` begin a new experiment. Putting the
  authority into the cluster's ID would close it, but the authority could then never be replaced.
- A grant that is lost on its way is not sent again. `init` names that node, and `invite --replace` admits it with an ordinary empty disk.
- Replacing the authority still makes the nodes' new keys on the admin machine.
