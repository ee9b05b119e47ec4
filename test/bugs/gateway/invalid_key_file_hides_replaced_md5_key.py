#!/usr/bin/env python3
"""O20: a new prefix of allow waits for the restart that a replaced TCP-MD5 key needs, even if a key_file is invalid.

Both keys are replaced, and that of the unrelated prefix gets a byte order mark. --control omits the byte order mark.
"""
from harness.deployment import require_condition, run_scenario
from harness.md5_keys import OLD_KEY, can_open_session


def check_product(deployment, is_control):
    deployment.write_file("3.key", OLD_KEY)
    deployment.write_file("4.key", "unrelated-key")
    keys = [{"prefix": f"127.0.{number}.0/24", "key_file": deployment.get_path(f"{number}.key")} for number in (3, 4)]
    deployment.build_inventory({1: [1]}, 1, allow=["127.0.3.20/32"], tcp_md5=keys)
    deployment.inventory["reflectors"][0]["speakers"] = True
    deployment.write_inventory()
    deployment.start_fabric()
    require_condition(lambda: can_open_session("127.0.3.20") and not can_open_session("127.0.3.40"), "only the first prefix is admitted")

    deployment.write_file("3.key", "new-key")
    with open(deployment.get_path("4.key"), "w", encoding="ascii" if is_control else "utf-8-sig") as file:
        file.write("new-unrelated-key")
    deployment.inventory["allow"].append("127.0.3.40/32")
    deployment.write_inventory()
    for command in ("config apply", "config diff"):
        exit_status, _ = deployment.run_evpn(command + " -i inventory.yaml")
        deployment.check_true(f"{command} reports the replaced key or the invalid file", exit_status != 0, f"exit {exit_status}")
    deployment.check_equal("a session from the new prefix with the old key", can_open_session("127.0.3.40"), False)


run_scenario(check_product)
