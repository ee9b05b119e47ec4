# A restored unmanaged address outlasts the recovery

**Found** by CI.

**Promise:** O5.

**How it showed:** an unmanaged VM times out after a backup. Every reflector and switch is lost, and the backup is restored. Once every node is settled, the table still has the address; 15 s later it is gone.
With 42 copies of the script at once, it failed 2 of 14 times at a7c49262, 8 of 14 at c6e070f3 and 4 of 14 at 4d5c9f44. So the bug is older than the work on speed, which may have made it more frequent.

**Cause:** a rack repeats the deletion of a managed VM to a new link, but nothing repeated a timeout. The address waited for its turn in the aging, up to a quarter of `address_timeout`.
In the script that is 2.5 s, and it raced with the 2 s for which the repeated deletion keeps the rack unsettled. With the default timeout it would have lasted over a minute.

**Fix:** a switch asks the rack at once, as after an expiry, if either has evidence of the withdrawal. Only the rack's answer withdraws, so outdated evidence costs one datagram.

| change | failures, with 42 copies on 3 cores |
|---|---|
| none | 3 of 42 |
| the switch's log has the tombstone. It covers any length of outage, managed VMs and a restarted rack process | 1 of 42, and 28 of 168 in a shortened script. In 27 of those the log lacked the tombstone, because the switch was killed before the reflector had returned it |
| the rack also repeats the idle times that a switch has aged. It covers a lost log, for 3 minutes | 0 of 42, and 0 of 168, of which 58 lacked the tombstone |

| other option | why not |
|---|---|
| log a withdrawal as it is sent | one that is abandoned would stay a floor, and withdraw a running VM in a partition |
| age every local address at a switch's start | a probe per address during each recovery of a site, and 5 s for 2,500 addresses |

**Remains:** without a log, and after 3 minutes, the address times out as the manual says.

**Tests:** `networks/restore_undoes_later_changes`, `edge.TestRackIsAskedAtOnceForAnAddressThatTheLogHasAsWithdrawn`, `edge.TestRackIsAskedAtOnceAfterItRepeatsAnExpiredIdleTime`, `rack.TestIdleTimeOfAnAgedAddressIsRepeatedToASwitchThatServesAgain`.
