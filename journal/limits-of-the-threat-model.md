# Which stated limits are holes under defaults

Each was checked against two questions: does it let something cross under defaults, and does its fix need a new feature?

| limit | decision |
|---|---|
| A node beyond loopback accepts unsealed datagrams by default | [fixed](bugs/rack-listens-unsealed.md). VXLAN has no authentication that a third-party switch would speak |
| A reload of the firewall opens the host | [fixed](fail-closed-interfaces.md#a-firewalls-reload), from Linux 6.6 |
| Floods delay or drop other tenants' frames | [routed](bugs/routed-flood-drops-quiet-guest.md) and [offloaded](bugs/small-segments-stall-other-tenant.md) ones are fixed, and those of [full frames](bugs/full-size-flood-drops-other-tenant.md) partly. Holding 512 admin connections, or flooding from a configured address, needs a place inside the fabric. Over 32 tenant segments at a rack's rate need a share per tenant, a notion that the fabric lacks |
| `--force` while a cut-off switch runs | stays. It is no default, and the switch has the input of one that must go on forwarding |
| A compromised switch has the shared secret | stays. Keys per pair and signed records are features, and a switch is a trusted party |
| A stolen certificate cannot be revoked | stays. A deny list is a feature; a short `--validity` and a new authority exist |
| An agent attaches to any tenant of a link without `segments` | stays. Attaching is its job, and [a required key would be `all` everywhere](unsafe-defaults.md#kept) |
| A port without `--ips` takes undeclared IPs and serves DHCP | stays. It is [within one tenant](unsafe-defaults.md#kept), and the fabric cannot know those addresses. The gateway and declared IPs are [now protected in every encoding](claim-decoder.md) |
| `evpn web` on loopback shows every address to any local user | **stays, and is a hole on a shared host.** Nothing starts it by default. A default token would end each existing scrape of its metrics. Checking the peer's user ID would lock out the browser of whoever starts it with sudo, and every proxy. `--token-file` closes it. The coordination of a lab carries no tenant's data |
| Racks that lie about time, and speakers that share a source | [stay](bugs/k35-to-k42-limits-of-the-threat-model.md). Both are authenticated parties, and the fixes are a trusted time source and an identity per speaker |
