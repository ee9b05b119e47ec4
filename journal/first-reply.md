# The reply to a new guest's first frame

## Problem

The first frame of an unmanaged guest goes straight to its destination, while its route passes a reflector. So the reply was unknown unicast: a DHCP client needed
a second DHCPDISCOVER. In `first_reply_to_new_guest_is_lost`, 0 of 6 guests got the reply.

## Options

Only the last was built.

| option | why not |
|---|---|
| Delay the first frame until the route is acknowledged | that says nothing about the feed of the replying switch, and waits for disks |
| Learn the source rack from the tunneled frame | the reply may enter at a sibling that never saw it |
| Flood unknown unicast | any sender could then reach every rack, with frames for one guest |
| **Hold unknown unicast at the ingress** | 6 of 6 replies arrive |

It uses the queue of the frames that wait for a join, and its 500 ms. Traffic to a deleted VM waits there in vain, so a destination has 8 frames, a tenant segment 256 and all 512, of 3,072.
A switch without a reflector holds none. `unknown_address` is counted up to 500 ms later than before.
