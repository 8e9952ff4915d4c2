"""One process of TestRandomProgramsOfSeveralHosts. It runs on NFS hosts and on the FUSE host."""

import collections, fcntl, os, random, zlib

MAX_PADDING_BYTES = 6000


def make_record(name, index, generator):
    body = b"%s %d %s" % (name.encode(), index, b"x" * generator.randrange(MAX_PADDING_BYTES >> generator.choice([0, 7])))
    return b"%s %08x\n" % (body, zlib.crc32(body))


def parse_records(content):
    """Returns the name and the index of each record. It fails unless content is a sequence of whole records."""
    assert content[-1:] in (b"", b"\n"), f"{len(content)} bytes end with a part of a record: {content[-40:]}"
    records = []
    for line in content.splitlines():
        assert line[-8:] == b"%08x" % zlib.crc32(line[:-9]), f"a record is a mix: {line[:40]} ... {line[-40:]}"
        records.append(b" ".join(line.split(b" ")[:2]).decode())
    return records


def read_bytes(path):
    with open(path, "rb") as file:
        return file.read()


class Program:
    """Changes the files that all programs share, and one of its own, which it compares with a local file."""

    def __init__(self, name, seed, local_directory, omitted_step=None):
        self.omitted_step = omitted_step
        self.name, self.generator, self.local_path = name, random.Random(f"{seed} {name}"), f"{local_directory}/{name}"
        self.ledger = os.open("ledger", os.O_RDWR | os.O_APPEND)
        self.synced_records, self.seen_count, self.history = [], 0, collections.deque(maxlen=6)
        self.own_paths = [self.name, self.local_path]
        for path in self.own_paths:
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT))
        self.loggers = [os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in self.own_paths]
        self.append_through_logger(b"first\n")

    def run_steps(self, step_count, step_names):
        step_names = [name for name in step_names if name != self.omitted_step]
        for _ in range(step_count):
            getattr(self, self.generator.choice(step_names))()

    def append_under_lock(self):
        lock = self.generator.choice([fcntl.flock, fcntl.lockf]) if self.name.startswith("nfs") else fcntl.flock
        lock(self.ledger, fcntl.LOCK_EX)
        size = os.fstat(self.ledger).st_size if self.generator.random() < 0.3 else None
        if size:
            assert os.pread(self.ledger, 2, size - 1) == b"\n", f"the ledger does not end at its size {size}"
        record = make_record(self.name, len(self.synced_records), self.generator)
        os.write(self.ledger, record)
        os.fsync(self.ledger)
        self.synced_records += parse_records(record)
        lock(self.ledger, fcntl.LOCK_UN)

    def read_ledger(self):
        records = parse_records(read_bytes("ledger"))
        assert len(records) >= self.seen_count, f"the ledger has {len(records)} records after {self.seen_count}"
        assert set(records) >= set(self.synced_records), f"{set(self.synced_records) - set(records)} are lost"
        self.seen_count = len(records)

    def stat_ledger(self):
        os.close(os.open("ledger", os.O_RDWR))
        os.fstat(self.ledger)

    def stat_ledger_by_name(self):
        os.stat("ledger")

    def rewrite_report(self):
        record = make_record(self.name, 0, self.generator)
        descriptor = os.open("report", os.O_WRONLY | os.O_TRUNC | self.generator.choice([0, os.O_CREAT]))
        for part in record[:10], record[10:]:
            os.write(descriptor, part)
            if self.name.startswith("nfs") and self.generator.random() < 0.5:  # On a mount, fsync publishes.
                os.fsync(descriptor)
        os.close(descriptor)

    def read_report(self):
        records = parse_records(read_bytes("report"))
        assert len(records) == 1, f"the report has the records {records}"

    def append_through_logger(self, data):
        for descriptor in self.loggers:
            os.write(descriptor, data)
            os.fsync(descriptor)

    def change_own_file(self):
        data = make_record(self.name, 0, self.generator)
        kind = self.generator.choice(["log", "log", ">>", ">", ": >", "cp", "truncate", "ftruncate", "copytruncate"])
        self.history.append((kind, len(data)))
        flags_by_kind = {
            ">>": os.O_WRONLY | os.O_CREAT | os.O_APPEND, ">": os.O_WRONLY | os.O_CREAT | os.O_TRUNC,
            ": >": os.O_WRONLY | os.O_CREAT | os.O_TRUNC, "cp": os.O_WRONLY | os.O_TRUNC,
            "ftruncate": os.O_WRONLY | os.O_CREAT, "copytruncate": os.O_RDWR,
        }
        if kind in ("log", "ftruncate"):  # The server must know the logger from a second writer.
            self.append_through_logger(data)
        for path in self.own_paths:
            if kind == "truncate":
                os.truncate(path, 0)
            elif kind != "log":
                descriptor = os.open(path, flags_by_kind[kind])
                if kind.endswith("truncate"):
                    os.ftruncate(descriptor, 0)
                elif kind != ": >":
                    os.write(descriptor, data)
                os.close(descriptor)
        actual, expected = map(read_bytes, self.own_paths)
        assert actual == expected, (
            f"after {list(self.history)}, {self.name} has {len(actual)} bytes and then {len(read_bytes(self.name))}, "
            f"expected {len(expected)}; files: {[name for name in os.listdir() if name.startswith(self.name)]}")
