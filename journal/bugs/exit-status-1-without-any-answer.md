# exit_status_1_without_any_answer

- **Promise:** O1.
- **Trigger:** No node answers.
- **Expected:** Exit 2.
- **Got:** `config diff`, `duplicates`, `vm list`, `config apply` and `restart --all --dry-run` exit 1. The first two also print "No change." and "No duplicate address.".
- **Runs:** 3 of 3.
- **Control:** passes 2 of 2. Some nodes answer, and every command exits 1.
- **Cause:** internal/cli/operatorcmd: rollout.go:48, maintenance.go:91 and vm.go:202 make any missing answer a negative result.
- **Suggested fix:** Return an ordinary error, and print no result, if no node answered.
- **Same mistake:** Every caller of `joinSkipped`.

## Fix

`operator.RequireAnyAnswer` makes a query without any answer an ordinary error, before any output. If only some nodes answer, "No change" and "No duplicate address" say so. It costs nothing.

Found by an independent tester (a model). `test/bugs/operator/exit_status_1_without_any_answer.py` shows it.
