"""One process of TestRandomProgramsOfSeveralHosts. It runs on NFS hosts and on the FUSE host."""

import collections, errno, fcntl, os, random, zlib

MAX_PADDING_BYTES = 6000
COUNTER_BYTES, COUNTER_COUNT = 8, 4
PAGE_BYTES = 4096
MAX_SPLIT_COUNT = 4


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


def parse_ledger(content):
    """parse_records without the first pages of an append: see TestFirstPageOfALockedAppendIsNotPublishedAlone."""
    return parse_records(content if len(content) % PAGE_BYTES else content[:content.rfind(b"\n") + 1])


def read_bytes(path):
    with open(path, "rb") as file:
        return file.read()


def increment_counter(descriptor, offset):
    os.pwrite(descriptor, b"%08d" % (int(os.pread(descriptor, COUNTER_BYTES, offset)) + 1), offset)
    os.fsync(descriptor)


def check_records(name, content, expected):
    records = parse_records(content)
    assert sorted(records) == sorted(expected), (name, len(records), len(expected), set(expected) ^ set(records))


def check_log(name, content, expected):
    """An NFS host can interleave the pages of records: see TestAppendOfSeveralPagesStaysWholeBesideAnotherView."""
    assert collections.Counter(content) == collections.Counter(b"".join(expected)), (name, len(content), len(expected))
    lines = set(content.splitlines(keepends=True))
    split_count = sum(record not in lines for record in expected)
    # Each split also breaks the line of the record that lands in it.
    assert split_count <= (0 if name == "log-fuse" else 2 * MAX_SPLIT_COUNT), (name, split_count, len(expected))


def check_files(results):
    """Compares the shared files with the results of all programs."""
    check_records("ledger", read_bytes("ledger"), [record for result in results for record in result[0]])
    for log_name in {result[1] for result in results}:
        own_results, content = [result for result in results if result[1] == log_name], read_bytes(log_name)
        check_log(log_name, content[COUNTER_BYTES:], [record for result in own_results for record in result[2]])
        assert int(content[:COUNTER_BYTES]) == sum(result[3] for result in own_results), (log_name, content[:COUNTER_BYTES])
    content = read_bytes("counters")
    total = sum(int(content[offset:offset + COUNTER_BYTES]) for offset in range(0, len(content), COUNTER_BYTES))
    assert total == sum(result[4] for result in results), (content, [result[4] for result in results])
    for name in os.listdir():
        if ".conflict-" in name:
            assert name.startswith("report") and len(parse_records(read_bytes(name))) == 1, name


class Program:
    """Changes the files that all programs share, and one of its own, which it compares with a local file."""

    def __init__(self, name, host_name, seed, local_directory, omitted_steps=(), is_interrupted=False):
        self.omitted_steps, self.is_interrupted, self.log_name = omitted_steps, is_interrupted, f"log-{host_name}"
        self.log, self.counters = os.open(self.log_name, os.O_WRONLY | os.O_CREAT | os.O_APPEND), os.open("counters", os.O_RDWR)
        self.logged_records, self.edit_count, self.increment_count = [], 0, 0
        self.name, self.generator, self.local_path = name, random.Random(f"{seed} {name}"), f"{local_directory}/{name}"
        self.ledger = os.open("ledger", os.O_RDWR | os.O_APPEND)
        self.synced_records, self.seen_count, self.history = [], 0, collections.deque(maxlen=6)
        self.own_paths = [self.name, self.local_path]
        for path in self.own_paths:
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT))
        self.loggers = [os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in self.own_paths]
        self.append_through_logger(b"first\n")

    def run_steps(self, step_count, step_names):
        step_names = [name for name in step_names if name not in self.omitted_steps]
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
        records = parse_ledger(read_bytes("ledger"))
        assert len(records) >= self.seen_count, f"the ledger has {len(records)} records after {self.seen_count}"
        assert set(records) >= set(self.synced_records), f"{set(self.synced_records) - set(records)} are lost"
        self.seen_count = len(records)

    def append_to_host_log(self):
        reopens, record = self.generator.random() < 0.5, make_record(self.name, len(self.logged_records), self.generator)
        descriptor = os.open(self.log_name, os.O_WRONLY | os.O_CREAT | os.O_APPEND) if reopens else self.log
        os.write(descriptor, record)
        os.fsync(descriptor)
        self.logged_records.append(record)
        if reopens:
            os.close(descriptor)

    def edit_host_log(self):
        descriptor = os.open(self.log_name, os.O_RDWR)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        try:
            increment_counter(descriptor, 0)
        finally:  # The other programs would wait until their timeout.
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            os.close(descriptor)
        self.edit_count += 1

    def increment_under_range_lock(self):
        offset = self.generator.randrange(COUNTER_COUNT) * COUNTER_BYTES
        fcntl.lockf(self.counters, fcntl.LOCK_EX, COUNTER_BYTES, offset)
        increment_counter(self.counters, offset)
        fcntl.lockf(self.counters, fcntl.LOCK_UN, COUNTER_BYTES, offset)
        self.increment_count += 1

    def format_result(self):
        return repr((self.synced_records, self.log_name, self.logged_records, self.edit_count, self.increment_count))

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
        earlier_time = os.stat("report").st_mtime_ns if self.is_interrupted else None
        descriptor = os.open("report", os.O_RDONLY)
        try:
            with open(descriptor, "rb", closefd=False) as file:
                records = parse_records(file.read())
        except OSError as error:  # TestNewOpenOfAReplacedFileSurvivesATakeover has this known issue.
            is_lost = self.is_interrupted and error.errno in (errno.EIO, errno.ESTALE)
            if is_lost and os.stat("report").st_mtime_ns != earlier_time:
                return
            raise
        finally:
            os.close(descriptor)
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
