# The defaults of 0.3 that a review called unsafe

A model read the documentation and the code of 0.3 for defaults that lose, leak or mislead. A change must be worth breaking the programs that follow that documentation.

## Changed

| default | now | cost |
|---|---|---|
| A detach returned the interface to the host | [it stays closed](fail-closed-interfaces.md) | a flag, for whoever reuses the interface |
| Any port could take a virtual MAC that another lists | [it is reserved in its rack](port-policy.md) | a VRRP group lists it on all routers or on none |
| `attach` refused 1 in 64 random MACs | [1 in 2 million](reserved-macs.md) | none |
| The main QEMU recipe lost the frames of the downtime | it has `vm pause` | none |
| An operator's certificate lasted a year, and cannot be revoked | 30 days | a monthly renewal, or `--validity`. A reader's keeps the year: it changes nothing, and its expiry would silently end the monitoring |
| The help of `restart --force` named three of the checks that it skips | it names all. The checks for nodes of 0.2, whose upgrade needed the flag, are gone | none |
| A Markdown fence in a YAML file got a hint about tabs and no line. A no-break space got one about indentation before its cause | each names its cause and line | none |

## Kept

| default | proposal | why it stays |
|---|---|---|
| A port without `--ips` may use any IP of its tenant segment | restrict every port | That is a Linux bridge's behavior, and stays within one tenant. DHCP clients, routers and service IPs depend on it, and the fabric cannot know their addresses |
| A link without `segments` permits every tenant segment | require the key | No guest chooses its VNI: the attach does, which only the rack process's user or an operator can call. An orchestrator that places any tenant on any host would write `all` everywhere, and every existing file would stop loading. The key limits a compromised hypervisor, and the threat model says so |
| A VM is unmanaged without `--managed` | managed | The promises hold for both kinds. A managed attach takes the address at once, so a program that attaches a migration's destination early, as 0.3 permits for an unmanaged VM, would cut its guest off until that sends again. The address of a deleted unmanaged VM only draws frames to a rack that drops them |
| `retire` also applies the inventory's other edits | refuse while `config diff` shows one | The procedure needs such an edit: a rack whose switches are all dead must first get another. The edits pass the checks of `config apply` before anything is retired, and the file is the operator's stated goal |
