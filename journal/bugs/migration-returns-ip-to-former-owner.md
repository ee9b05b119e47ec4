# A migration gives an announced IP back to its former owner

Found by a tester (a model).

- **Promise:** P5, H17.
- **Trigger:** A guest announces the learned first IP of another, which still has it. The former owner migrates, and a routed client sends.
- **Got:** The binding and every routed packet return to the former owner, and stay there. Without routed traffic the binding is unchanged.
- **Runs:** each run fails. `--control` passes.
- **Cause:** The migration renews the address, so `FindIPOwner` reports a dispute and the gateway searches. Both guests answer, and in `ipClaim.outranks` an answer to a search takes an undeclared binding although its owner answers.
- **0.4:** fails too.

Fix: an answer to the gateway is an ordinary claim. Only the search of a verification shows that the owner has missed its probes. `edge.TestAnswerToGatewayTakesNoIPFromOwnerThatAnswers` has the case.

The test is `test/bugs/forwarding/migration_returns_ip_to_former_owner.py`.
