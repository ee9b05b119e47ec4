# Commands of the new binary fail on nodes of 0e3c786

**Trigger:** the operator's binary is upgraded first, as in every upgrade.

| command | cause | fix |
|---|---|---|
| `vm migrate` | an old source lacks `/v1/vm/migration/begin` | it detaches and attaches, and returns a refused VM under a higher number |
| `vm prepare` | it took the next number, which an old source's deletion takes too | it adds 2 for an old source |
| `retire` | an old reflector rejects the key `links` | it omits the key for that one |

The script also runs `show`, `locate`, `trace`, `capture`, `drain`, `restart`, `config apply` and `backup`, which worked.

**Cost:** an old node keeps its bugs. A migration from an old source cannot be repeated after SIGKILL, and an old reflector's backup may lack its latest addresses.

Found by an independent tester (a model). `test/bugs/operator/new_cli_cannot_drive_old_nodes.py` and `TestRefusedVMReturnsToOutdatedSource` show it.
`rolling_upgrade_keeps_every_vm.py` migrates during the whole upgrade, and `release_files_open_whole.py` checks the stored files.
