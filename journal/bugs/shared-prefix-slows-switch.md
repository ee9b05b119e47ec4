# A shared prefix costs one lookup per VM and packet

Found by a tester (a model). With 1,000 VMs behind one /32 a packet took 101 µs instead of 7, and half of a flow was lost.

Cause: the router resolved every VM before it compared their weights.

Fix: it [compares first](../gateway-reach.md#prefixes). A packet takes 11 µs, which still includes one hash per VM.

Test: `limits/shared_prefix_slows_switch`.
