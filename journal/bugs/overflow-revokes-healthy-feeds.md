# An absent reflector made switches offer their tables to the others

**Found** by a developer (a model), in a profile of 375 switches at 8,000 moves/s while a reflector restarted. The site's other reflector spent 70% of its time in `hasHeld`, read its streams 7 s late,
and so kept a killed switch in use for 4.9 s.

**Cause.** A switch keeps 8,192 changes that some feed has not sent, which an absent one fills in 2 s. It then revoked the feeds that owed the first change of the table. A busy address keeps its early position,
and its latest change is owed by every feed but one. So the healthy feeds were revoked too, and were offered about 1,500 tenant segments by each switch, every 2 s. Each offer rewinds up to 1,024 logged changes.

**Fix.** The switch revokes only the feed that owes the most. In the same scenario `hasHeld` left the profile.

**Test.** `TestOverflowRevokesOnlyTheFeedThatIsBehind`.
