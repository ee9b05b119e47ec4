# A link that is removed across a restart of all reflectors stays a next hop and designated forwarder

**Promise:** C32, C33, B2.

**Trigger:** a switch stops. All reflectors restart together, with their disks; with one reflector, any restart does. The switch starts from a file without one of its links.

**Expected:** the other switches withdraw that attachment, and the rack's deleted VMs age out.

**Got:** every node is settled, but the other switches keep the link as a next hop. The remaining switch of the rack elects it designated forwarder, so nobody probes the addresses of its tenant segments: 4 of 10 deleted VMs are live after 5 × `address_timeout`. By the code, that lasts until each switch restarts.

**Runs:** 3 of 3. Control (the reflectors restart one at a time): 0 of 2.

**Cause:** attachments are not in the reflector's store, and a reflector takes only a switch's own records (`receiveAttachments`, internal/reflector/attachments.go). A switch removes a link only when a reflector shows it the stale record (`receiveAttachments`, internal/edge/feeds/attachments.go). The answer to an AttachmentRequest can add or replace a record, but never removes one that the reflector lacks.

**Fix:** store attachments, their removals included, or restore them from the switches' copies as addresses are.

**Same mistake:** forgotten-sibling-times-out-live-rack and restarts-forget-cut-off-rack. Not run: `retire` of a switch that died before such a restart finds no record to remove (`RemoveAttachment`); a switch that was cut off during a `config apply` misses the removal if the reflectors restart before it returns.

## Fix

Found by an independent tester (a model). `test/bugs/recovery/removed-link-stays-after-reflector-restart.py` shows it.

A reflector that has no record of a configured link, whose switch is ready without that rack, writes its removal under fabric time. If the switch has removed a
[placeholder](forgotten-sibling-times-out-live-rack.md), the reflector raises that removal to fabric time, so that it supersedes what other switches hold.

## A link that has also left every configuration

Only the other switches know it then (`recovery/unconfigured_link_stays_next_hop.py`).

| option | verdict |
|---|---|
| Store the attachments | A commit per flap of a link, and an empty or old disk has the same gap |
| Switches upload the links that a reflector lacks | One switch could then write records of any rack |
| **A switch forgets a link that a serving reflector lacks, although it hears that link's switch** | Chosen. A switch is heard only after it has sent its links. It writes nothing, and any later record restores the link |

The first attempt compared the reflector's digests with the switch's present ones. Those had changed since its request, through its other feed, so it waited for groups that the reflector
had not sent, and forgot working links in 6 of 276 saved scenarios. The reflector now names the groups.
