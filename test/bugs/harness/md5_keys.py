"""Sessions of a standard speaker with TCP-MD5."""
import contextlib
import socket
import struct

KEEPALIVE = b"\xff" * 16 + b"\x00\x13\x04"
REFLECTOR_IP, OLD_KEY = "127.0.10.1", "old-key"
TCP_MD5SIG = 14


def can_open_session(source):
    """Return whether a speaker at source, which signs with OLD_KEY, gets a KEEPALIVE."""
    capabilities = bytes.fromhex("010400190046" "4104") + struct.pack("!I", 65000)
    body = struct.pack("!BHH", 4, 65000, 0) + socket.inet_aton("192.0.2.20") + bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
    peer = struct.pack("HH4s", socket.AF_INET, 0, socket.inet_aton(REFLECTOR_IP))
    received = b""
    with socket.socket() as connection:
        connection.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, struct.pack("128sHHI80s", peer, 0, len(OLD_KEY), 0, OLD_KEY.encode()))
        connection.bind((source, 0))
        connection.settimeout(2)
        with contextlib.suppress(OSError):
            connection.connect((REFLECTOR_IP, 1790))
            connection.sendall(b"\xff" * 16 + struct.pack("!HB", 19 + len(body), 1) + body)
            while KEEPALIVE not in received and (data := connection.recv(65536)):
                received += data
    return KEEPALIVE in received
