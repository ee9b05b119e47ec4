# A sparse flow loses a frame to each switch of a rack behind a partition (K55)

- **Found by:** the simulator, seed 16171854 of an independent check (a model).
- **Got:** a rack had no broadcast for 1.5 s, although a relay worked.
- **Cause:** an ingress tests a tunnel only with its frames. Its first broadcast was lost on the tunnel to the designated forwarder. That tunnel failed, and the next broadcast was lost
  on the untested tunnel to the rack's other switch, which the same partition had cut.

## Fix

When a tunnel fails after it has lost a frame, the ingress sends an echo to each other switch of that switch's racks (`testAlternatives`). By the next frame those tunnels have answered or failed.
These echoes carry no frame, so their failures cause no further ones.

The scenario `sparse-broadcasts-in-partial-partition` failed 17 of 60 seeds at 0e3c786, and now none.

**Cost:** one echo per sibling of a failed switch, from each ingress that was using it.

**Still open:** the other half of K55. A broadcast is not retransmitted, so random loss can take every packet of a sparse flow for 1 s. A second copy would risk a duplicate, and was not tried.
