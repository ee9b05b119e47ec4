# What remains open for guests and third parties, and why

The last bug round of 0.5 went through these entries of `docs/known-issues.md`. None below was built: each row is an argument from the code, unless it gives runs.

## No fix exists

| entry | reason |
|---|---|
| The first request after a silent move of a declared IP | [it contradicts H16](silent-ip-moves.md#declared-ips) |
| `virsh migrate` out of a rack that no switch reaches | only the source has the updates, and libvirt calls no hook there before a migration. [Refusing](settings-of-incoming-ports.md#settings) would make that rack impossible to evacuate |
| A VM without a device is detached only at a cut-off destination | [the source cannot tell](open-migrations.md#what-remains) |
| FRR 8.4 resets on a PMSI attribute | its OPEN does not name its version, so the first reflection cannot be withheld from it alone. Withholding it from all would break other speakers' assisted replication and IPv6 tunnels |
| FRR keeps an earlier location | [it shows without the fabric](bugs/frr-keeps-forwarding-entry-of-earlier-stay.md) |

## A fix needs a new feature

| entry | what it needs |
|---|---|
| A crash of a rack process loses frames | [systemd's descriptor store](rack-handover.md#a-crash), and a test under a real systemd |
| A silent further MAC that answers no probe | a key in the migration's calls that names the MACs in use. A hypervisor's own migration would still lack it |
| A full TAP queue drops the guest's own ARP | a second descriptor per port. The device drops at its ring, after any qdisc, and a single-queue device cannot gain a queue. A packet socket would see those frames, but out of order with the RARP that activates a port |
| GoBGP crashes on the default RT constraint | [reflected memberships](bugs/default-constraint-crashes-gobgp.md) across the mesh. One client without RT constraint would still need the default |
| GoBGP's first move ties | an order of arrival that all gateways share. Two gateways that each prefer their later arrival can overwrite each other |
| A silent VTEP | BFD with the speakers |
| An on-demand switch without a reflector drops frames to unused destinations | lookups between siblings |

## Not reproduced

A rolling restart with 1,024 subnets once lost 19 routed packets per flow. Three further `evpn restart --all` each of 0.4 and of 0.5, with 2 reflectors, 4 switches and 4 routed flows of 100 packets a second, lost none of about 11,000 packets per build.

## Not examined

The two remainders of sealing in [sealed-datagrams.md](sealed-datagrams.md), and the limit of 256 cut-off racks with third-party traffic.
