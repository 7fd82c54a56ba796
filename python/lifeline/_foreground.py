"""Runs a launcher while the caller waits: passes on its output, shows the progress, and forwards Ctrl-C."""

import codecs
import contextlib
import locale
import os
import selectors
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any

from ._directory import TOOL_PATH
from ._processes import open_exit_code_file, read_exit_code, start_process

MAX_DIAGNOSTIC_SIZE = 4000
PROGRESS_DELAY_S = 1.0


def is_interactive() -> bool:
    return sys.stderr is not None and (sys.stderr.isatty() or "ipykernel" in sys.modules)


def get_output_encoding() -> str:
    """Return that of the standard streams of a node, which inherits the environment but no option."""
    if encoding := os.environ.get("PYTHONIOENCODING", "").partition(":")[0]:
        return encoding
    is_utf8_mode = os.environ.get("PYTHONUTF8", "1" if sys.version_info >= (3, 15) else "") == "1"
    encoding = codecs.lookup(locale.getencoding()).name
    return "utf-8" if is_utf8_mode or encoding == "ascii" else encoding


class ForegroundCommand:
    """With `progress_directory`, it shows the progress line of that job."""

    def __init__(self, command: list[str], progress_directory: Path | None) -> None:
        self.diagnostics = ""  # The end of the standard error.
        self.is_interrupted = False
        self.progress_directory = progress_directory
        self.progress_time = time.monotonic() + PROGRESS_DELAY_S
        self.progress_width = 0
        self.watcher: subprocess.Popen[bytes] | None = None
        self.selector = selectors.PollSelector()
        self.exit_code_file = open_exit_code_file()
        self.process = start_process(
            command, self.exit_code_file, True, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        self.pipes = [self.process.stdout, self.process.stderr]
        self.register_pipe(self.process.stdout, self.write_output)
        self.register_pipe(self.process.stderr, self.write_diagnostic)

    def wait_for_exit(self) -> int:
        """Return the exit code once no process is left. The first Ctrl-C suspends, and the second kills."""
        try:
            while True:
                try:
                    self.forward_output()
                    self.process.wait()
                    return read_exit_code(self.exit_code_file)
                except KeyboardInterrupt:
                    self.is_interrupted = True
                    self.process.send_signal(signal.SIGINT)
        finally:
            self.stop_processes()

    def stop_processes(self) -> None:
        if self.watcher is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.watcher.pid, signal.SIGKILL)
            self.watcher.communicate()
        if self.process.poll() is None:  # Another exception, such as that of a signal handler, suspends too.
            self.process.send_signal(signal.SIGINT)
        self.process.communicate()
        self.exit_code_file.close()
        self.draw_progress("")

    def register_pipe(self, pipe: IO[bytes] | None, write_text: Callable[[str], None]) -> None:
        assert pipe is not None
        decoder = codecs.getincrementaldecoder(get_output_encoding())("replace")
        self.selector.register(pipe, selectors.EVENT_READ, lambda data: write_text(decoder.decode(data)))

    def forward_output(self) -> None:
        while any(key.fileobj in self.pipes for key in self.selector.get_map().values()):
            self.start_watcher_when_due()
            for key, _ in self.selector.select(PROGRESS_DELAY_S / 4):
                if data := os.read(key.fd, 1 << 16):
                    key.data(data)
                else:
                    self.selector.unregister(key.fileobj)

    def start_watcher_when_due(self) -> None:
        if self.progress_directory and self.watcher is None and time.monotonic() >= self.progress_time:
            command = [
                str(TOOL_PATH),
                "status",
                "--watch",
                "--no-estimate",
                "--interval-s=0.5",
                "--timeout-s=3600",
                f"--job-dir={self.progress_directory}",
            ]
            with open_exit_code_file() as exit_code_file:
                self.watcher = start_process(
                    command, exit_code_file, True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
                )
            self.register_pipe(
                self.watcher.stdout, lambda text: self.draw_progress(text.strip().rpartition("\n")[2])
            )

    def draw_progress(self, line: str) -> None:
        """A notebook knows no escape sequence that clears a line."""
        if line and sys.stderr.isatty():
            line = line[: (os.get_terminal_size(sys.stderr.fileno()).columns or 80) - 1]
        if line or self.progress_width:
            write_text(sys.stderr, "\r" + line.ljust(self.progress_width) + ("" if line else "\r"))
        self.progress_width = len(line)

    def write_output(self, text: str) -> None:
        self.draw_progress("")
        write_text(sys.stdout, text)

    def write_diagnostic(self, text: str) -> None:
        self.draw_progress("")
        self.diagnostics = (self.diagnostics + text)[-MAX_DIAGNOSTIC_SIZE:]
        write_text(sys.stderr, text)


def write_text(stream: Any, text: str) -> None:
    """Escape the characters that `stream` cannot encode, since an error would stop the job."""
    encoding = getattr(stream, "encoding", None) or "utf-8"
    print(text.encode(encoding, "backslashreplace").decode(encoding), end="", file=stream, flush=True)
