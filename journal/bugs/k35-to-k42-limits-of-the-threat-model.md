# K35 to K42: limits of the threat model

Each row of `journal/known-bugs.md` was judged against docs/security.md: does it break a stated promise, or can a tenant's guest cause it for another tenant?

| row | who can cause it | result |
|---|---|---|
| K35, forged datagrams | a host that can forge a node's source address. A guest's frames are encapsulated, and never reach the underlay | A stated limit, in the README's known issues. Authenticated datagrams would be a new feature |
| K36, a compromised switch | the holder of a switch's certificate | A stated limit. Switches must be able to restore what every reflector has lost |
| K37, racks set fabric time | most racks of a reflector together | A stated limit. A guest has no influence on its rack's time |
| K38, no revocation | the holder of a certificate | A stated limit. Removing the node or the authority ends new sessions |
| K39, another router ID | a speaker in `allow` | [Fixed](k39-another-router-id-avoids-filter.md) |
| K40, `evpn web` on loopback | a local user | A stated limit: `--token-file` is required beyond loopback. Requiring it on loopback would break documented commands |
| K41, occupied admin connections | a host that reaches the port | Stalled connections are now [closed first](waiting-calls-block-admin-socket.md). The rest is a stated limit |
| K42, a VM claims addresses of its tenant segment | a guest, against its own tenant | As on any Ethernet segment. Frames from other MACs are dropped |
| K42, two tenant segments use up a rack's rate | guests, against another tenant | [Fixed](k42-two-tenants-use-up-rack-rate.md) |
| K42, a burst passes `addresses_per_rack` | the orchestrator; a port has a bounded number of MACs | A stated limit. The reflectors' limit is 16 times higher |
| K42, unicast has no rate limit | a guest, against other tenants of its host | Open, in the README's known issues: one flood cost another tenant 42 of 664 packets, once. Shaping is the hypervisor's job, and would be a new feature here |
