"""Rival definitions of networks. The quorum prevents them, unless each side of a partition is made a fabric of its own."""

import contextlib
import re

from harness.deployment import Deployment


def apply_mesh(fabric, name, is_empty):
    if not isinstance(fabric, Deployment):
        settings = fabric.configs[name]
        fabric.configs[name] = {**settings, "mesh": []} if is_empty else settings
        fabric.apply_config(name)
        fabric.configs[name] = settings
        return
    text = fabric.read_file(f"etc/{name}.yaml")
    fabric.write_file(f"etc/{name}-next.yaml", re.sub(r"^mesh:\n( .*\n)+", "", text, flags=re.MULTILINE) if is_empty else text)
    result = fabric.call_api(name, "config", {"path": fabric.get_path("etc", f"{name}-next.yaml"), "apply": True})
    if result.get("refusal"):
        raise RuntimeError(f"{name} refused its configuration: {result}")


@contextlib.contextmanager
def override_quorum(fabric, *names):
    """Let each reflector of names decide alone, as after the retirement of reflectors that still run, and then rejoin the mesh."""
    for name in names:
        apply_mesh(fabric, name, True)
    yield
    for name in names:
        apply_mesh(fabric, name, False)
