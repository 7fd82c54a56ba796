"""A reader of snapshots that follows docs/snapshot-format.md. It does not verify checksums."""

from dataclasses import dataclass, field
from pathlib import Path

HEADER_SIZE = 20
TRAILER_LENGTH = 2**64 - 1
TASK_SHARD_KIND = 0
TOTALS_SIZE = 15 * 8
CHUNK_PAYLOAD_TAG = 0
DEFERRED_UPDATES_TAG = 2
CHUNKS_TAG = 4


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
    version: int
    phase_index: int
    chunk_count: int = 0
    outbox_chunk_count: int = 0
    deferred_update_size: int = 0
    object_types: set[int] = field(default_factory=set)


def read_section(reader: Reader) -> list[Reader]:
    reader.read_raw(HEADER_SIZE)
    records = []
    while (length := reader.read_integer()) != TRAILER_LENGTH:
        reader.read_integer()
        records.append(Reader(reader.read_raw(length)))
    reader.read_integer()
    return records


def read_records(path: Path) -> list[Reader]:
    return read_section(Reader(path.read_bytes()))


def read_extent(path_prefix: Path, manifest: Reader, shard: int) -> list[Reader]:
    """Consume the writer, the offset and the size of an extent, and return its pieces."""
    path = Path(f"{path_prefix}-{manifest.read_integer(4)}")
    offset, size = manifest.read_integer(), manifest.read_integer()
    reader, pieces = Reader(path.read_bytes()[offset:offset + size]), []
    while reader.data:
        header, *records = read_section(reader)
        assert Reader(header.data[16:]).read_integer(4) == shard
        pieces += records
    return pieces


def read_pieces(directory: Path, manifest: Reader, shard: int, version: int) -> list[Reader]:
    if version < 4:
        return read_extent(directory / "node", manifest, shard)
    pieces = []
    for _ in range(manifest.read_count()):
        snapshot = manifest.read_integer()
        prefix = "node" if directory.name == f"snapshot-{snapshot}" else f"base-{snapshot}"
        pieces += read_extent(directory / prefix, manifest, shard)
    return pieces


def skip_channel_counts(record: Reader) -> None:
    record.read_integer()
    for _ in range(2):
        record.read_raw(12 * record.read_count())


def read_outboxes(records: list[Reader]) -> list[tuple[int, Reader]]:
    """Consume the channel records, and return the target shard and the payload of each item."""
    header = records.pop(0)
    skip_channel_counts(header)
    item_count = header.read_integer()
    items: list[tuple[int, Reader]] = []
    while len(items) < item_count:
        record = records.pop(0)
        while record.data:
            target = record.read_integer(4)
            record.read_raw(16)
            items.append((target, Reader(record.read_bytes())))
    return items


def read_version_1_outboxes(record: Reader) -> list[tuple[int, Reader]]:
    """Return the target shard and the payload of each item."""
    skip_channel_counts(record)
    items = []
    for _ in range(record.read_count()):
        target = record.read_integer(4)
        for _ in range(record.read_count()):
            record.read_raw(16)
            items.append((target, Reader(record.read_bytes())))
    assert not record.data
    return items


def read_task_shard(records: list[Reader], contents: SnapshotContents) -> None:
    for record in records:
        tag = record.read_count()
        contents.deferred_update_size += len(record.read_bytes()) if tag == DEFERRED_UPDATES_TAG else 0
        contents.chunk_count += record.count_chunks() if tag == CHUNKS_TAG else 0


def read_version_1_task_shard(records: list[Reader], contents: SnapshotContents) -> None:
    """The result must fit into one record, and no part may be staged."""
    header, *chunk_lists = records
    header.read_raw(16 * 8)
    staged_part_count, result_size = header.read_integer(), header.read_integer()
    assert (staged_part_count, len(header.read_bytes())) == (0, result_size)
    contents.deferred_update_size += len(header.data)
    contents.chunk_count += sum(record.count_chunks() for record in chunk_lists)


def read_object_shard(records: list[Reader], contents: SnapshotContents) -> None:
    header = records.pop(0)
    assert header.read_integer(4) == (1 if contents.version < 4 else 2)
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
            if group == 0 or group % 2 == 1:
                contents.object_types.add(type_id)


def read_version_1_shards(directory: Path, manifest: Reader, contents: SnapshotContents) -> None:
    kinds = manifest.read_bytes()
    for shard, kind in enumerate(kinds):
        _, channels, *records = read_records(directory / f"shard-{shard}")
        for target, payload in read_version_1_outboxes(channels):
            contents.outbox_chunk_count += payload.count_chunks() if kinds[target] == TASK_SHARD_KIND else 0
        (read_version_1_task_shard if kind == TASK_SHARD_KIND else read_object_shard)(records, contents)


def read_shards(directory: Path, manifest: Reader, contents: SnapshotContents) -> None:
    manifest.read_raw(16 * manifest.read_integer(1))
    manifest.read_raw(1 + 4 + TOTALS_SIZE + 4)
    kinds, outbox_items = {}, []
    for _ in range(manifest.read_count()):
        shard = manifest.read_integer(4)
        kinds[shard] = manifest.read_integer(1)
        records = read_pieces(directory, manifest, shard, contents.version)
        manifest.read_raw(20)
        outbox_items += read_outboxes(records)
        (read_task_shard if kinds[shard] == TASK_SHARD_KIND else read_object_shard)(records, contents)
    for target, payload in outbox_items:
        if kinds.get(target) == TASK_SHARD_KIND and payload.read_count() == CHUNK_PAYLOAD_TAG:
            contents.outbox_chunk_count += payload.count_chunks()


def read_snapshot(directory: Path) -> SnapshotContents:
    version = Reader((directory / "manifest").read_bytes()[8:]).read_integer(4)
    manifest = read_records(directory / "manifest")[1]
    manifest.read_raw(16)
    contents = SnapshotContents(version, phase_index=manifest.read_integer())
    manifest.read_bytes()
    (read_version_1_shards if version == 1 else read_shards)(directory, manifest, contents)
    return contents
