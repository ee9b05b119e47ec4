"""The shared code of the bug scripts. Each directory of scripts has a symbolic link to it.

Usage of every script: SCRIPT PATH_OF_EVPN_BINARY [--control]. It needs root, and runs in a private network
namespace, so its fixed ports conflict with nothing and no packet leaves it. --control omits the trigger.
Exit status: 0 if the product is right, 1 if a check fails, 2 if the setup fails.
"""
