# A crash right after `retire` or `forget` brings the address back

- **Found by:** a developer (a model), who looked for the mistake of [backup-omits-durable-addresses](backup-omits-durable-addresses.md) in other commands.
- **How it showed:** the only reflector is killed as the command returns, and has the address again after its restart. No switch is left that would time it out.
- **Cause:** the reflector answered before its next commit, up to 500 ms later.

## Fix

It commits before it answers. It waits at most 1 s, and then logs a warning, so that a failing disk blocks no repair; the command asks every reflector. Cost: one commit per reflector.
`test/bugs/operator/crash_undoes_withdrawal.py` shows it.
