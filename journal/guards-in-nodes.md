# The node that knows decides

Two guards were in the command line, which has only snapshots of the nodes, and which a caller of the API bypasses.

## The removal of a rack's last link

Two switches can each see the other's link, and both remove their own. `config apply FILE` drained first; `/v1/config` did not.

| option | |
|---|---|
| Refuse a link that is not drained | It breaks the released call |
| The switch drains, and waits for the reflectors' acknowledgement | Two reflectors can each acknowledge one drain, and a link that is down has no drained state |
| **The switch drains for 0.5 s, and needs its rack's consent** | Chosen. A rack stops sending on a drained link only while it has a better one, and BFD already signals that. So at most one switch sees it |

A link that is down has no rack to ask. It is removed only beside one that is up, whose own removal needs the consent. **Cost:** `config apply FILE` removes no link of a rack with addresses whose links are all down.
`config apply -i` and `retire` have the whole fabric's state, and keep their own checks.

## A restart beside a duplicate

`restart` waited for announcements that no switch would accept. To exempt them it asked every switch for its frozen addresses, which missed the backoff, and failed without the switches' sockets.
The switch now answers such an announcement with a *deferral*, and the rack reports `vms_duplicate`. A rack without an active link reports only its links.

The loser stays `pending`. As `superseded` it would be saved so, and a VM without a guest would never compete again after a restart.
The rack cannot find out alone: a switch sends no notice for a frozen address.
