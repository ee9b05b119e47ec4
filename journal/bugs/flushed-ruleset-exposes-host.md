# A guest's broadcasts reach the host after a reload of the firewall

Found by a tester (a model). [The decision](../fail-closed-interfaces.md#a-firewalls-reload) has the cause, the options and the fix. Tests: `isolation/flushed_ruleset_exposes_host`, `TestGuestReachesHostOnlyOnRequest`.
