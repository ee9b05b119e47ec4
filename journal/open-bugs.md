# Open bugs and their tests

A model compiled this from `docs/known-issues.md`, `test/bugs/EXPECTED_FAILURES.tsv` and a search of `bugs/` for remainders.
Each test is a row of that file, unless it is a Go test. `AREA/NAME` is a script of `test/bugs`, and a bare name is a scenario of `open/` or `internal/lab/sim/testdata/large`.

## Fragments can cross tenants

| known issue | tests | without a test, and why |
|---|---|---|
| [A macvlan joins the fragments of two tenants](bugs/reassembly-joins-fragments-of-two-tenants.md) | | only without tcx, which the kernel of the tests has |
| [A guest's fragments fill the host's reassembly queues](bugs/guest-fragments-block-host-reassembly.md) | | the same |

## A reused VNI can join two tenants

| known issue | tests | without a test, and why |
|---|---|---|
| [Two retirements reconnect a retired rack](bugs/separate-retirements-reconnect-retired-rack.md) | | its script shows the leak in only 6 of 9 runs |
| A rack revives a removed subnet after the loss of every disk | | [no node can tell](switch-record-log.md#what-remains) |
| A frame outlives its tenant within the error of its date | | [a design limit](dated-unicasts.md#what-remains) |

## An address can be missing or outdated

| known issue | tests | without a test, and why |
|---|---|---|
| A restarted node skips the far side of a partition | | [a design limit](bugs/k08-recovery-skips-source-after-brief-heal.md): that side may be dead. Each saved scenario now passes |
| An answer precedes the rack's announcement | `join-precedes-own-deletion`, `recovery/answer_precedes_rack_without_link` | |
| A deleted address returns without evidence | `deleted-address-returns-without-evidence` | [no node can tell](indistinguishable-histories.md#a-deleted-address-whose-rack-has-no-witness) |
| The former rack denies a VM that has moved | `reflector-serves-without-copy-of-restarted-peer` | |
| A restarted switch withdraws a VM whose next attach it has missed | | [found by reading](bugs/record-log-withdraws-reattached-vm.md): it cannot tell that from a deletion |
| A restarted switch takes an older location | | [a power loss, or the loss of every other copy](switch-record-log.md#what-remains); the checker counts the latter as an exemption |
| [A late denial counts as none](remaining-wrong-answers.md#failing-walks-of-the-explorer) | | only the explorer shows it: `-run Walks/one-switch -walks 1 -walk-seed 2545` |
| Old disks bring back deleted addresses | `recovery/old_disks_serve_deleted_address` | |
| [A watch keeps an address that a restore has lost](bugs/watch-keeps-address-after-restore.md) | `core/watch_keeps_address_after_restore` | |
| A rack that has returned shows as expired | | [found by reading](switch-record-log.md#what-remains) |
| Every node restarts with a wrong wall clock | | the simulator restarts no rack process; [no node can tell](indistinguishable-histories.md) |
| Moves of an unmanaged VM are misordered | | moves within 2 ms or a clock's error: a design limit, since the numbers are clock readings |
| [A former owner's announcement arrives late](bugs/delayed-announcement-of-former-owner.md) | `delayed-announcement-of-former-owner` | |
| A silent move of a declared IP | `forwarding/silent_move_of_declared_ip_gets_former_owner` | [a right first answer excludes an answer from the table](silent-ip-moves.md#declared-ips) |
| Wrong answers in dense runs | the scenarios of [random seeds](bugs/untraced-wrong-answers.md) in the other rows | the rate needs a campaign |
| A repaired link with over 500 ms of delay | `one-way-link-behind-long-outbound-delay` | |
| [A copy follows its original](bugs/copy-revisits-switch.md) | `TestKnownReversionOfCopyToThePathOfItsOriginal` in `internal/edge` | |
| [A cut-off ingress drops its copy](bugs/copy-revisits-switch.md) | | no seed is known for the remainder, in which promises 1 and 5 contradict each other |
| [An on-demand switch keeps a vacated rack](bugs/on-demand-switch-keeps-vacated-rack.md) | | by reading: the list is lost with a session, or the reflector was away |

## A wait can be long

| known issue | tests | without a test, and why |
|---|---|---|
| A join waits for the racks after an old disk | `discarded-disk-serves-before-the-rack-announces` | |
| Every reflector has lost its table | `recovery/absent_reflector_blocks_acknowledgement`, `joins-wait-for-dead-reflector`, `empty-import-compared-with-recovering-reflector` | |
| [A join waits for a reflector that returns during it](bugs/recovery-waits-for-suspended-reflector.md) | `recovery-waits-for-suspended-reflector` | |
| A join or a start waits for a source | `join-waits-for-lossy-side`; perhaps `deletion-with-revision-1`, whose late join in 2 of 100 timing streams is not traced | the 33 s: a design limit, in [waits.md](waits.md) |
| A stalled write of a reflector's store, a drain or a configuration blocks the exit | | [those are written by the node's own threads](disk-rules.md#what-remains) |

## A deadline can be missed

| known issue | tests | without a test, and why |
|---|---|---|
| [A false detection drops the packets that need a lookup](bugs/false-detection-drops-packets-of-lookup.md) | `false-detection-drops-packets-of-lookup` | |
| A slow recovery of an empty reflector or of a site, in 48 sites; the overload at the target, and after a heal at half of it; a host that begins its load late | | seen only [on over 50 machines](target-scale.md), and the simulator models no CPU time per record |
| Absent or slow reflectors | `last-known-path-with-slow-reflectors` | |
| Long round trips | `reconnection-at-long-round-trip`, `failover-at-long-round-trip` | |
| A split rack, and relays | `siblings-restart-in-control-partition`, `rack-prefers-slow-switch-without-path`, `forwarding/path-through-two-relays-is-not-used` | a relay without racks: a design limit |
| [A cut-off switch drops the frames of a switch that has a link again](bugs/cut-off-switch-drops-relinked-switch.md) | `forwarding/cut_off_switch_drops_relinked_switch` | |
| Delay with loss, and short stays | `move-over-slow-lossy-sessions`, `stays-shorter-than-link-round-trip` | |
| Restarts of a distant reflector | `recovery/start-lag-accumulates-and-delays-moves` | |
| Sparse broadcasts, and bursts of addresses | `sparse-broadcasts-under-random-loss`, `creations-beyond-the-burst-rate`, `burst-on-crowded-host-is-deferred` | |
| Wide faults, a join after a site's heal, and high move rates | | needs the full-size fabric |
| [Steps of over 20 ms](longest-steps.md#what-remains) | | a speed, so `BenchmarkLongestStep` measures it |
| The reference fabric's cost beside 0.3; many fills at once | | speed, which benchmarks measure |
| A lookup behind heavy loss; single dense runs | | no scenario is listed |
| A saturated host, and `import: all` | `withdrawal-waits-for-run-queue` | the rest needs the full-size fabric, or a whole machine: the simulator models no CPU time per record |

## Routing

| known issue | tests | without a test, and why |
|---|---|---|
| A network without a port in a running rack is lost with every disk and switch | | [no node has it](lost-networks.md). The simulator restores it, as an operator would |
| A removal is lost while no switch can write its log | | a design limit: nothing waits for the log |

## Third-party switches

| known issue | tests | without a test, and why |
|---|---|---|
| A broadcast twice, and a silent VTEP | `gateway/delayed_broadcast_copy_arrives_twice` | the silent VTEP: a design limit, since it has no BFD or echo |
| A cut-off rack | `gateway/only_cut_off_switches_lose_third_party_traffic` | over 256 racks: a design limit |
| FRR keeps an earlier location | `gateway/frr_keeps_forwarding_entry_of_earlier_stay` | |
| GoBGP crashes | `gateway/default_constraint_crashes_gobgp` | |
| FRR resets on a PMSI attribute | `gateway/pmsi_attribute_resets_frr_session` | |
| A first move between two third parties | | a design limit: nothing can probe their hosts |
| A lagging gateway | `gateway/long_session_delay_reverts_move` | slow corrections: a design limit |
| [A bridged third-party host sends to a dead switch while a gateway is silent](bugs/silent-gateway-keeps-dead-alias.md) | `gateway/silent_gateway_keeps_dead_alias` | |
| [An IP failover between steps 3 and 4 of the upgrade is late for a border router](bugs/upgrade-delays-ip-failover.md) | `clients/upgrade_delays_ip_failover` | |

## VMs, upgrades, operations and security

| known issue | tests | without a test, and why |
|---|---|---|
| A flood of full frames overflows a socket | `isolation/full_size_flood_drops_other_tenant` | |
| A guest loses frames in its TAP device | `forwarding/full_tap_queue_drops_arp` | |
| [A migrated guest reads a long-delayed broadcast twice](bugs/migrating-guest-gets-broadcast-twice.md#on-a-saturated-host) | | seen only in `test/blackbox` without idle cores |
| [A guest reads a broadcast twice after a restart of every node](blackbox-final-check.md#a-broadcast-twice-after-a-restart-of-every-node) | | seen once, in `test/blackbox`; the cause is only read |
| A crash during a paused migration within one rack | | a design limit: the frames are in memory |
| A deletion supersedes a destination's guest | | it does not reproduce, so the manual omits it. `lifecycle/deletion_supersedes_destination_guest` has the trigger, and passes. So did six variants, with a restart of either rack process or without `ip` |
| [Fragmented multicast behind an accepting tc filter](fail-closed-interfaces.md#rules-that-name-no-device) | `forwarding/accepting_filter_drops_multicast_fragments` | |
| [A QEMU guest stalls after `vm prepare`](bugs/qemu-guest-panics.md#a-stall-without-a-panic) | | `TestQEMUGuestGetsLeaseAndMigrates` failed once, and 88 repetitions did not |
| A restart of a rack process | `lifecycle/rack_restart_loses_frames` | QEMU's missed announcement: a design limit |
| [A migration without a pause loses frames](bugs/k62-migration-without-pause-loses-frames.md) | `lifecycle/migration_without_pause_loses_frames` | a design limit |
| [Reassembled multicast is split above the MTU of its receiver](bugs/split-multicast-exceeds-mtu-of-receiver.md) | `forwarding/split_multicast_exceeds_mtu_of_receiver` | |
| Datagrams, revocation and the rate of unicast | | design limits of the [threat model](bugs/k35-to-k42-limits-of-the-threat-model.md) |
| [`evpn restart` of a rack process loses third-party broadcasts](bugs/rack-restart-loses-third-party-broadcasts.md) | `gateway/rack_restart_loses_third_party_broadcasts` | |

## Remainders of fixes

`docs/known-issues.md` has the first four rows.

| bug | test, or why there is none |
|---|---|
| Collection waits an hour for a dead switch [after an outage](bugs/reflector-outage-suspends-aging.md) | a design limit: only that switch may know the floor |
| A silent further MAC stays in its old rack if it [ignores every probe](address-probe.md#what-remains) | a design limit |
| [A late echo makes a resumed switch apply a withdrawal](lease-interruptions.md) (K16) | it did not reproduce in 600 simulated runs: a pause of 300 or 900 ms, a loss of the switch's output from 100 ms before its end to 120 ms after it, and echoes delayed by up to 250 ms |
| [Calls for a managed VM within the clocks' error are misordered](bugs/deletion-after-cancellation-withdraws-next-stay.md) | a design limit |
| [A solicitation gets the old router flag for one probe and replication](bugs/stale-router-flag-deletes-default-route.md) | a design limit |
| [The `ip` of a managed VM does not age](bugs/removed-ipv4-never-times-out.md), and [a search keeps a VM's last IPv6 address](bugs/restarted-vm-regains-third-party-ip.md) | design limits |
| [Speakers of one source can share a router ID](bugs/k39-another-router-id-avoids-filter.md), and [over 32 tenant segments can use up a rack's rate](bugs/k42-two-tenants-use-up-rack-rate.md) | design limits of the threat model |
| [The checker allows 10 s for convergence after a restart](bugs/checker-repairs-were-too-wide.md) | a limit of the checker, in docs/checker.md |

## Found in 0.4, and not attempted yet

Each has a file of the same name in `bugs/`: `core/restarted_switch_forwards_nothing_without_reflector`, `core/restore_revives_vm_of_dead_switch`
and `core/timeout_without_log_revives_address`.
