"""Two gateways, with scripted speakers for the VTEPs 20 and 21."""
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep
from harness.thirdparty import enable_vxlan


def connect_speakers(fabric):
    """Start the fabric, and return the sessions by the numbers of their VTEP and reflector."""
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [describe_vtep(20), describe_vtep(21)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    sessions = {(number, reflector): Speaker(number, reflector) for number in (20, 21) for reflector in (1, 2)}
    for speaker in sessions.values():
        speaker.advertise_flooding()
    return sessions
