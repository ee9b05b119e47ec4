# Queued broadcasts of a detached VM reach the next tenant

It has the cause and the fix of [the routed case](egress-queue-leaks-to-next-tenant.md).
