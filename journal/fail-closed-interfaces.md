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

## Detach

Setting the interface down would be enough until some network manager sets it up, so the redirection stays too. Its target is gone, so it drops. `--return-to-host` is the former behavior.
A detach for a migration does not set it down, because the destination may take the same interface, and its guest must keep the carrier.
An attach with `--tap` removes a redirection that such a detach has left, since the device then is the guest.

Tests: `test/isolation_test.go`, and the scripts `detach_exposes_host`, `earlier_filter_exposes_host`, `redirection_precedes_rate_limit` and `libvirt_rate_limit_is_bypassed`.
