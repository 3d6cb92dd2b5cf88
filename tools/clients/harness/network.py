"""Drops packets without a word. For a private network namespace, and nodes on own addresses."""

import subprocess
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

TABLE = "ip clients"


def cut(side: list[str], other_side: list[str]) -> AbstractContextManager[None]:
    """Clients have none of these addresses, and still reach both sides."""
    one, other = (f"{{ {', '.join(hosts)} }}" for hosts in (side, other_side))
    return _dropping(f"ip saddr {one} ip daddr {other}", f"ip saddr {other} ip daddr {one}")


def unplugged(host: str) -> AbstractContextManager[None]:
    return _dropping(f"ip saddr {host}", f"ip daddr {host}")


def firewalled(addresses: list[str], *, rejects: bool) -> AbstractContextManager[None]:
    """Only those ports are barred, so the nodes still reach each other."""
    matches = ["ip daddr {} tcp dport {}".format(*each.split(":")) for each in addresses]
    return _dropping(*matches, verdict="reject with tcp reset" if rejects else "drop")


def forget_connections(host: str) -> None:
    """On an unplugged host this tells nobody, which leaves their connections half open."""
    # Not listeners: an upgrade may have started the node again meanwhile.
    command = ["ss", "--kill", "--tcp", "state", "connected", "src", host]
    subprocess.run(command, check=True, capture_output=True)


@contextmanager
def _dropping(*matches: str, verdict: str = "drop") -> Iterator[None]:
    _nft(
        f"add table {TABLE}",
        f"add chain {TABLE} cuts {{ type filter hook input priority 0; }}",
        *(f"add rule {TABLE} cuts {match} {verdict}" for match in matches),
    )
    try:
        yield
    finally:
        _nft(f"delete table {TABLE}")


def _nft(*commands: str) -> None:
    subprocess.run(["nft", "; ".join(commands)], check=True)
