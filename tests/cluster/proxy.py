"""A TCP proxy on loopback that can stop forwarding, to disconnect a node partly without root."""

import asyncio
import contextlib
import threading


class InboundProxy:
    """Forwards the connections to `advertised_host`:`port` to `listen_host`:`port`, where a node listens."""

    advertised_host = "127.0.0.2"
    listen_host = "127.0.0.3"

    def __init__(self) -> None:
        self.has_withheld_bytes = False
        self._loop = asyncio.new_event_loop()
        self._is_forwarding = asyncio.Event()
        self._is_forwarding.set()
        self._server = self._loop.run_until_complete(
            asyncio.start_server(self._serve_connection, self.advertised_host, 0)
        )
        self.port: int = self._server.sockets[0].getsockname()[1]
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def get_node_arguments(self) -> list[str]:
        return ["--listen", f"{self.listen_host}:{self.port}", "--advertise", self.advertised_host]

    def set_forwarding(self, is_forwarding: bool) -> None:
        """While `is_forwarding` is false, connections stay open and no bytes pass."""
        event = self._is_forwarding
        self._loop.call_soon_threadsafe(event.set if is_forwarding else event.clear)

    def close(self) -> None:
        asyncio.run_coroutine_threadsafe(self._cancel_connections(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _cancel_connections(self) -> None:
        self._server.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _copy_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                self.has_withheld_bytes |= not self._is_forwarding.is_set()
                await self._is_forwarding.wait()
                writer.write(data)
                await writer.drain()

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            node_reader, node_writer = await asyncio.open_connection(self.listen_host, self.port)
            await asyncio.gather(self._copy_bytes(reader, node_writer), self._copy_bytes(node_reader, writer))
