# An interface fails closed

## Problem

The host's end of a guest's link (`--interface`) is an ordinary interface, so the host's stack gets whatever nothing else takes. In 0.3 one tc filter at priority 17750 took it.

| event | broadcasts of 20 that a UDP socket of the host got |
|---|---|
| `vm detach` of a running guest: the filter was removed, and the interface stayed up | 20 |
| another filter at priority 1 accepts the frame | 20, and the VM stayed `durable` |

The comment at that priority said that it follows libvirt's policer. That was never checked, and was wrong: libvirt names no priority, the kernel then picks 49152, and such a filter saw 0 of 20 frames.
By reading, a refused migration also left up, and without a filter, an interface that the attach had set up.

## Options

libvirt's filter is `u32 match u32 0 0 police ... drop flowid :1`. A frame within the rate is *accepted*, which ends the classification. So the two faults are one: no position among the tc filters is right.

| option | host is isolated | rate limit applies | |
|---|---|---|---|
| priority 1, and fail the VM unless it is first | yes, after up to 1 s | no | the rack process would need a rate limit of its own, and libvirt's would still be ignored silently |
| last priority alone | no: each frame that the policer accepts goes to the host | yes | not built. It would pass both scripts about the rate limit, whose stand-ins do not accept |
| a bridge or macvlan on the interface | no: both pass broadcasts or link-local frames up | yes | not built |
| netfilter's ingress hook alone | until `nft flush ruleset`, which a firewall's reload runs | yes | not built alone |
| **last priority, and netfilter's ingress hook** | unless both are removed within one second, or while the process is stopped | yes | |

The kernel runs that hook after tc and before any bridge or protocol. A filter without a priority goes just before the first one at or above 32768, so it precedes ours whichever comes first.
The kernel of these tests has no `act_police`, so they use the same filter without its action. Without another filter tc takes every frame, so the usual path costs what it did.

The rule is `dup` and `drop`, because the library has no `fwd` expression.
In recent kernels a chain outlives its device and hooks the next one of that name, so the rule tests the interface index. Each first attach removes the chains of deleted interfaces.

## Cost

With 300 veth interfaces on three shared cores, in two or three runs of each release:

| | 0.3 | now |
|---|---|---|
| an attach | 9 to 10 ms | 15 to 18 ms |
| idle CPU, for the check of each interface once a second | 10 to 12% of a core | 22 to 24%. It was 27% while each check read the rules instead of the ruleset's generation |
| from a restart to the first ping | 0.8 to 1.0 s | 1.0 to 1.1 s |

One iperf3 stream had 1.11 Gbit/s through tc, and 1.26 through netfilter (one run of 2 s each). Subscribing to netlink's notifications would end the polling; that was not built.

## Rules that name no device

The chain described above was replaced. A tester (a model) saved `nft list ruleset` while a VM was attached. The file had `iif "vm1" dup to "evpn5"`, and nft refuses a whole file with an unknown interface, so after a reboot the host had no firewall.

| option | |
|---|---|
| write the chain so that nft prints no name | not built. The hook itself names its device, which older kernels require to exist, and a restored rule would copy frames to whatever has that index now |
| the chain only behind another filter | not built. Each host with a rate limit would still lose its firewall |
| no netfilter, and fail a VM behind a filter that accepts | not built. That is each VM with libvirt's rate limit |
| a bridge on the interface | not built. `br_netfilter` would pass the guest's packets through the host's connection tracking and NAT |
| **a device group that two fixed rules drop, and a macvlan behind another filter** | |

The chain had two jobs, which are now separate. One rule in `inet` and one in `arp` isolate the host for all interfaces, and the group goes with its device, so nothing has to be cleaned up.
A macvlan in passthru mode takes what a filter has accepted, and tc runs again on it. The option was rejected above because it passes broadcasts up; the rules now drop those.

With 300 veth interfaces on three cores, in three alternating runs:

| | 0.3 | the chain | the group |
|---|---|---|---|
| an attach, in ms | 7.3, 7.8, 9.6 | 13.4, 14.2, 13.9 | 9.8, 10.4, 9.3 |
| idle CPU, in % of a core | 9.6, 9.6, 10.0 | 17.8, 16.0, 17.8 | 10.6, 10.0, 10.0 |

The guess that fewer rules would lower the idle CPU was wrong: with one request for the generation per interface it stayed at 16 to 19%. All of the gain is from sharing that request within a network namespace for 500 ms.
The sharing first left a hole, which `TestGuestReachesHostOnlyOnRequest` found: a detach just after `nft flush ruleset` skipped the last repair. A detach now always checks.

What is worse than with the chain:

- A filter that is added to a running guest drops its frames for up to 1 s, until the macvlan exists.
- Without the tc filter, frames other than IP and ARP reach a packet socket that is bound to their EtherType.
- **Open:** a macvlan reassembles IPv4 multicast and broadcast (`ip_check_defrag`), and the result exceeds the MTU. Behind an accepting filter 0 of 5 such datagrams arrive, and 5 of 5 fragmented unicast ones.
  Redirecting those fragments in an earlier filter would let a guest bypass its rate limit. The script is `accepting_filter_drops_multicast_fragments`.

## A firewall's reload

A tester (a model) ran `nft flush ruleset` behind an accepting filter. The host got the guest's broadcasts for 0.8 s, and 150 of 150 while the rack process was stopped: the macvlan passes them up, and only the rules dropped them.

| option | |
|---|---|
| netlink notifications instead of polling | not built. It shortens the gap, and does nothing for a stopped process |
| a table with the `owner` flag | not built. A flush spares it only while its process runs |
| an earlier tc filter that redirects multicast | not built. Multicast would bypass the hypervisor's rate limit |
| an earlier tc filter with `skbedit ptype otherhost` | not built. It needs priority 1, which other programs use, and the kernel of these tests lacks the action |
| **a tcx program that sets `PACKET_OTHERHOST`** | four instructions, before every tc filter. IPv4, IPv6 and ARP discard such a packet, but tc and the macvlan ignore the type |

The program is attached without a link, so it stays with the interface. It also outlasts the deletion of the ingress qdisc.
An attach took 7.0, 6.2 and 6.6 ms, against 6.5, 6.3 and 6.5 (medians of 40, alternating). The library adds 1.4 MB to the binary.
The rules stay for kernels before 6.6 and for a process that may not load a program. There the gap remains, and the attach does not fail, because that would refuse every guest with libvirt's rate limit.

## Detach

Setting the interface down would be enough until some network manager sets it up, so the redirection stays too. Its target is gone, so it drops. `--return-to-host` is the former behavior.
A detach for a migration does not set it down, because the destination may take the same interface, and its guest must keep the carrier.
An attach with `--tap` removes a redirection that such a detach has left, since the device then is the guest.

Tests: `test/isolation_test.go`, and the scripts `saved_ruleset_fails_after_reboot`, `detach_exposes_host`, `earlier_filter_exposes_host`, `redirection_precedes_rate_limit` and `libvirt_rate_limit_is_bypassed`.
