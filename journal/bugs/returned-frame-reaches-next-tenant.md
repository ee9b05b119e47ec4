# A frame that a switch returns late reaches the next tenant

**Promise:** S1. Found by a tester (a model).

**Showed:** a gratuitous ARP for an undeclared IP was delayed by 4 s on the link. The tenant's VMs were detached. 2 s later a VM with the sender's MAC was attached, and its neighbor in the rack got the frame. It is no regression: 0.4 and a7c49262 fail too.

**Cause:** `ReturnFrame` omits the send time. `handleFrame` passes a returned frame to `deliverOnBehalf` before `precedesPort`, also if its review has expired, and that delivers it as a new one.

**Fix:** a returned frame keeps its send time, and the rack applies the rules of any other frame from a link. `rack.TestRackWithoutFabricTimeTakesThatOfTheSwitch` shows its part too.

**Test:** `isolation/returned_frame_reaches_next_tenant`.
