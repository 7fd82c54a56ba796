"""A reader of shard files that follows docs/snapshots.md. It does not verify checksums."""

from dataclasses import dataclass, field
from pathlib import Path

HEADER_SIZE = 20
TRAILER_LENGTH = 2**64 - 1
TASK_SHARD_KIND = 0


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data

    def read_raw(self, size: int) -> bytes:
        assert size <= len(self.data)
        prefix, self.data = self.data[:size], self.data[size:]
        return prefix

    def read_integer(self, size: int = 8) -> int:
        return int.from_bytes(self.read_raw(size), "little")

    def read_count(self) -> int:
        byte = self.read_integer(1)
        return byte if byte < 0x80 else byte - 0x80 + (self.read_count() << 7)

    def read_bytes(self) -> bytes:
        return self.read_raw(self.read_count())

    def count_chunks(self) -> int:
        """Consume a list of chunks."""
        chunk_count = self.read_count()
        for _ in range(chunk_count):
            self.read_raw(16), self.read_bytes(), self.read_integer()
        return chunk_count


@dataclass
class SnapshotContents:
    phase_index: int
    chunk_count: int = 0
    outbox_chunk_count: int = 0
    deferred_update_size: int = 0
    object_types: set[int] = field(default_factory=set)


def read_records(path: Path) -> list[Reader]:
    reader = Reader(path.read_bytes()[HEADER_SIZE:])
    records = []
    while (length := reader.read_integer()) != TRAILER_LENGTH:
        reader.read_integer()
        records.append(Reader(reader.read_raw(length)))
    return records


def read_outboxes(record: Reader) -> list[tuple[int, Reader]]:
    """Return the target shard and the payload of each item."""
    record.read_integer()
    for _ in range(2):
        record.read_raw(12 * record.read_count())
    items = []
    for _ in range(record.read_count()):
        target = record.read_integer(4)
        for _ in range(record.read_count()):
            record.read_raw(16)
            items.append((target, Reader(record.read_bytes())))
    assert not record.data
    return items


def read_task_shard(records: list[Reader], contents: SnapshotContents) -> None:
    """The result must fit into one record, and no part may be staged."""
    header, *chunk_lists = records
    header.read_raw(16 * 8)
    staged_part_count, result_size = header.read_integer(), header.read_integer()
    assert (staged_part_count, len(header.read_bytes())) == (0, result_size)
    contents.deferred_update_size += len(header.data)
    contents.chunk_count += sum(record.count_chunks() for record in chunk_lists)


def read_object_shard(records: list[Reader], contents: SnapshotContents) -> None:
    header = records.pop(0)
    assert header.read_integer(4) == 1
    header.read_integer()
    session_count = header.read_integer()
    while session_count > 0:
        record = records.pop(0)
        while record.data:
            record.read_raw(17)
            for _ in range(record.read_count()):
                record.read_bytes()
            session_count -= 1
    for record in records[1:]:
        while record.data:
            group = record.read_integer()
            record.read_raw(13)
            type_id = record.read_integer()
            record.read_bytes()
            if group != 2:
                contents.object_types.add(type_id)


def read_snapshot(directory: Path) -> SnapshotContents:
    manifest = read_records(directory / "manifest")[1]
    manifest.read_raw(16)
    contents = SnapshotContents(phase_index=manifest.read_integer())
    manifest.read_bytes()
    kinds = manifest.read_bytes()
    for shard, kind in enumerate(kinds):
        _, channels, *records = read_records(directory / f"shard-{shard}")
        for target, payload in read_outboxes(channels):
            contents.outbox_chunk_count += payload.count_chunks() if kinds[target] == TASK_SHARD_KIND else 0
        (read_task_shard if kind == TASK_SHARD_KIND else read_object_shard)(records, contents)
    return contents
