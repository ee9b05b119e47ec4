# `config validate` accepts a link to the switch itself, and gives no line for an unknown anchor

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** exit 0 for a link that can never work; an error without a line.
- **Cause:** a missing check; the YAML library has no line for that error.

## Fix

The link is refused, and the line of the alias is looked up. `TestLoadRejectsImpossibleValues` has both. It costs nothing.
