"""An HTTP CONNECT proxy that delays and blocks the traffic between regions.

It connects only to the nodes of its cluster file. A blocked direction holds its bytes, as TCP does
while packets are dropped. Each line of standard input replaces the blocked directions with a JSON
array of [source region, destination region]; the proxy exits at the end of that input.
"""

import asyncio
import json
import re
import select
import socket
import sys
import tomllib
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

ONE_WAY_DELAY_S = 0.005
READ_BYTES_MAX = 1 << 16


@dataclass
class Stream:
    """One direction of a tunnel. `direction` is [source region, destination region]."""

    source: socket.socket
    destination: socket.socket
    direction: list[str]
    end_event: asyncio.Event


class Proxy:
    def __init__(self, cluster_file: Path) -> None:
        self._cluster_file = cluster_file
        self._regions_by_address: dict[str, str] = {}
        self._blocked_directions: list[list[str]] = []
        self._poller = select.epoll()
        # Both are keyed by the source's file descriptor. Empty data stands for the end of a stream.
        self._streams: dict[int, Stream] = {}
        self._unsent_data: dict[int, bytes] = {}

    async def serve_connections(self) -> None:
        commands = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(commands), sys.stdin
        )
        async with asyncio.TaskGroup() as group:
            group.create_task(self._accept_tunnels(group))
            group.create_task(self._forward_streams())
            async for line in commands:
                self._blocked_directions = json.loads(line)
            sys.exit(0)

    async def _accept_tunnels(self, group: asyncio.TaskGroup) -> None:
        host, port = tomllib.loads(self._cluster_file.read_text())["proxy"]["address"].split(":")
        with socket.create_server((host, int(port)), backlog=1024) as listener:
            listener.setblocking(False)
            while True:
                client, _ = await asyncio.get_running_loop().sock_accept(listener)
                group.create_task(self._serve_tunnel(client))

    def _find_region(self, address: str) -> str | None:
        if address not in self._regions_by_address:
            nodes = tomllib.loads(self._cluster_file.read_text())["nodes"]
            self._regions_by_address |= {node["address"]: node["region"] for node in nodes}
        return self._regions_by_address.get(address)

    async def _wait_until_open(self, source: str, destination: str) -> None:
        while [source, destination] in self._blocked_directions:  # noqa: ASYNC110
            await asyncio.sleep(0.05)

    async def _serve_tunnel(self, client: socket.socket) -> None:
        loop, request = asyncio.get_running_loop(), b""
        with client, suppress(OSError), socket.socket() as node, ExitStack() as cleanup:
            while not request.endswith(b"\r\n\r\n") and (
                data := await loop.sock_recv(client, 1024)
            ):
                request += data
            pattern = r"CONNECT (\S+):(\d+) .*Source-Region: (\S+)"
            match = re.match(pattern, request.decode(), re.DOTALL)
            if not match or not (destination := self._find_region(f"{match[1]}:{match[2]}")):
                return
            source = match[3]
            await self._wait_until_open(source, destination)
            await self._wait_until_open(destination, source)
            node.setblocking(False)
            await loop.sock_connect(node, (match[1], int(match[2])))
            await loop.sock_sendall(client, b"HTTP/1.1 200 OK\r\n\r\n")
            end_event = asyncio.Event()
            for stream in (
                Stream(client, node, [source, destination], end_event),
                Stream(node, client, [destination, source], end_event),
            ):
                stream.source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._poller.register(stream.source, select.EPOLLIN)
                self._streams[stream.source.fileno()] = stream
                cleanup.callback(self._remove_stream, stream.source.fileno())
            await end_event.wait()

    def _remove_stream(self, descriptor: int) -> None:
        self._poller.unregister(descriptor)
        del self._streams[descriptor]
        self._unsent_data.pop(descriptor, None)

    async def _forward_streams(self) -> None:
        """Serve all streams in one pass per delay. A task per stream would saturate a core."""
        while True:
            await asyncio.sleep(ONE_WAY_DELAY_S)
            for descriptor, data in list(self._unsent_data.items()):
                if self._streams[descriptor].direction not in self._blocked_directions:
                    self._send_data(descriptor, data)
            for descriptor, _ in self._poller.poll(0):
                if descriptor not in self._unsent_data:
                    self._unsent_data[descriptor] = b""
                    with suppress(OSError):
                        source = self._streams[descriptor].source
                        self._unsent_data[descriptor] = source.recv(READ_BYTES_MAX)

    def _send_data(self, descriptor: int, data: bytes) -> None:
        stream = self._streams[descriptor]
        if not data:
            stream.end_event.set()
            return
        try:
            self._unsent_data[descriptor] = data[stream.destination.send(data) :]
        except BlockingIOError:
            return
        except OSError:
            # The opposite stream ends the tunnel, once it has delivered its own data.
            self._unsent_data[descriptor] = b""
        if not self._unsent_data[descriptor]:
            del self._unsent_data[descriptor]


if __name__ == "__main__":
    asyncio.run(Proxy(Path(sys.argv[1])).serve_connections())
