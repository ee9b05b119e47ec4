#!/usr/bin/env python3
"""O20: a new prefix of allow waits for the restart that a replaced TCP-MD5 key needs. --control puts the new key in another key_file."""
from harness.deployment import require_condition, run_scenario
from harness.md5_keys import OLD_KEY, can_open_session


def check_product(deployment, is_control):
    deployment.write_file("first.key", OLD_KEY)
    key = {"prefix": "127.0.3.0/24", "key_file": deployment.get_path("first.key")}
    deployment.build_inventory({1: [1]}, 1, allow=["127.0.3.20/32"], tcp_md5=[key])
    deployment.inventory["reflectors"][0]["speakers"] = True
    deployment.write_inventory()
    deployment.start_fabric()
    require_condition(lambda: can_open_session("127.0.3.20") and not can_open_session("127.0.3.40"), "only the first prefix is admitted")

    key_name = "second.key" if is_control else "first.key"
    deployment.write_file(key_name, "new-key")
    key["key_file"] = deployment.get_path(key_name)
    deployment.inventory["allow"].append("127.0.3.40/32")
    deployment.write_inventory()
    deployment.run_evpn("config apply -i inventory.yaml")
    deployment.check_equal("a session from the new prefix with the old key", can_open_session("127.0.3.40"), False)


run_scenario(check_product)
