# A reused rack ID that replaces an empty rack gets the retired rack's VMs

See [the entry of the same cause](reused-rack-id-without-start-between.md).
