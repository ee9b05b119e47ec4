# A paused guest loses a switch's ARP reply

Found by a tester (a model).

- **Symptom:** Neither device got the reply to a request from after `vm pause`.
- **Cause:** A switch wrote its own replies to the link, without the copy that a Nack releases.
- **Fix:** ARP, neighbor discovery and gateway replies go through `Forwarder.DeliverReply`, which retains one.
- **Tests:** `test/bugs/lifecycle/paused_guest_loses_arp_reply_of_switch.py`.
