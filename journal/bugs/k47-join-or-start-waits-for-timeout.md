# K47: a join or a start waits `recovery_timeout` or longer

Found by the simulator, as `late_moves`.

## Fix

Each of these waits now has a bound, which [waits.md](../waits.md) lists, and a recovering reflector gives [partial answers](join-in-mesh-partition-uses-old-location.md).

The wait of `recovery_timeout` itself stays. A restarted switch cannot know whether its silent reflector had sent its previous process a newer location, or has been dead for a week.
A shorter wait would trade that wrong answer for a deadline.
