#!/usr/bin/env python3
"""Changes precede initial tables (X6).

A client stops reading while another speaker connects and sends an initial table of 400,000 routes. Then gobgpd, whose session is over 30 s
old, advertises one MAC, and a scripted speaker withdraws 1,000 routes. The client resumes, and must get both changes within the first half
of that table, which is more than the socket buffers hold. Without graceful restart, its default, gobgpd sends no End-of-RIB.
--control enables graceful restart in gobgpd, and withdraws 200 routes.
"""
import threading
import time

from harness.fabric import run_scenario
from harness.gobgp import GoBGPSpeaker
from harness.speaker import Speaker, encode_mac_route
from harness.system import require_condition

TABLE_SIZE = 400_000
ROUTES_PER_UPDATE = 100
NEW_MAC = "02:01:00:00:00:01"
EXTENDED_MESSAGE_CAPABILITY = b"\6\0"


class PausableSpeaker(Speaker):
    """arrival_counts maps each name in conditions to the number of advertisements received when its predicate first held."""

    def __init__(self, number):
        self.read_lock, self.conditions, self.arrival_counts = threading.Lock(), {}, {}
        super().__init__(number)

    def apply_update(self, data):
        with self.read_lock:
            super().apply_update(data)
            for name, predicate in self.conditions.items():
                if predicate():
                    self.arrival_counts.setdefault(name, len(self.advertisements))


def advertise_table(speaker, route_count):
    routes = [encode_mac_route(speaker.router_id, f"0200{index:08x}") for index in range(route_count)]
    for start in range(0, route_count, ROUTES_PER_UPDATE):
        speaker.advertise_routes(*routes[start:start + ROUTES_PER_UPDATE])
    return routes


def check_product(fabric, is_control):
    fabric.build_configs()
    fabric.start_nodes()
    gobgp = GoBGPSpeaker(fabric, 20, has_graceful_restart=is_control)
    client, source = PausableSpeaker(1), Speaker(2, capabilities=EXTENDED_MESSAGE_CAPABILITY)
    routes = advertise_table(source, 200 if is_control else 1000)
    require_condition(lambda: client.get_route(routes[-1]), "the client has the routes of the scripted speaker")
    # A reflector counts a table without End-of-RIB as complete after 30 s.
    time.sleep(31)
    new_route = encode_mac_route(gobgp.router_id, NEW_MAC)
    with client.read_lock:
        client.advertisements.clear()
        client.conditions = {
            "the new route of gobgpd": lambda: client.get_route(new_route),
            f"the last of {len(routes)} withdrawals": lambda: not client.get_route(routes[-1]),
        }
        new_speaker = Speaker(3, sends_end_of_rib=False)
        advertise_table(new_speaker, TABLE_SIZE)
        new_speaker.withdraw_routes()
        time.sleep(1)
        gobgp.advertise_mac(NEW_MAC)
        source.withdraw_routes(*routes)
        time.sleep(0.5)
    require_condition(lambda: len(client.arrival_counts) == len(client.conditions), "the client has both changes", 20)
    require_condition(lambda: len(client.advertisements) > TABLE_SIZE, "the client has the whole table")
    for name, count in client.arrival_counts.items():
        fabric.check_true(f"{name} precedes the initial table", count < TABLE_SIZE // 2, f"arrived with advertisement {count} of {TABLE_SIZE + 1}")


run_scenario(check_product)
