# A cut-off switch drops the frames of a switch that has a link again
**Promise:** B5, C27. Found by a tester (a model).

**Showed:** `config apply` removes the only link of a switch, and later gives it one again while another switch is cut off from the reflectors. Five of eight flows from that rack to the cut-off switch lost every datagram for the 3 s measured, from 4 s after the command.
Without any fault, five such additions lost 20 datagrams of eight flows, in outages of up to 4 ms. c4f755eb loses none in either case.

**Cause:** since 6f5279d0, `receiveFromTunnel` drops the frames of a switch without a known link. The rack uses the link before the receiver has its record, and the receiver still answers echoes that carry no frame.
By reading, every release drops the frames of a switch that the receiver has never known.

**Not fixed.** It is the cost of [dropping a retired switch's frames](retired-reflector-reconnects-retired-rack.md): a cut-off switch cannot tell the two apart.

**Test:** `forwarding/cut_off_switch_drops_relinked_switch`.
