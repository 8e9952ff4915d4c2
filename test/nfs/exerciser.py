"""A file system exerciser in the manner of fsx: random operations on one file, each compared with a model in memory."""

import collections, fcntl, hashlib, mmap, os, random

MAX_FILE_BYTES = 512 << 10
MAX_OPERATION_BYTES = 64 << 10


class Exerciser:
    def __init__(self, path, seed):
        self.path, self.seed, self.generator = path, seed, random.Random(seed)
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC)
        self.expected = bytearray()
        self.history = collections.deque(maxlen=100)

    def run_operations(self, operation_count):
        frequent = [self.read_range, self.write_range, self.read_mapping, self.write_mapping, self.truncate_file]
        rare = [self.read_directly, self.write_directly, self.append_bytes, self.copy_range, self.sync_file,
                self.drop_cache, self.reopen_file]
        for _ in range(operation_count):
            operation = self.generator.choice(frequent * 3 + rare)
            start, length = self.choose_size(MAX_FILE_BYTES), 1 + self.choose_size(MAX_OPERATION_BYTES)
            self.history.append(f"{operation.__name__}({start}, {length}) at size {len(self.expected)}")
            try:
                operation(start, length)
                actual_size = os.fstat(self.descriptor).st_size if self.generator.random() < 0.2 else None
                assert actual_size in (None, len(self.expected)), f"size {actual_size}, expected {len(self.expected)}"
            except (AssertionError, OSError) as error:
                raise AssertionError(f"seed {self.seed}, last operations:\n" + "\n".join(self.history)) from error
        return self

    def close_file(self):
        """Returns the SHA-256 of the content that the file must have."""
        os.close(self.descriptor)
        with open(self.path, "rb") as file:
            self.compare_range(0, len(self.expected), file.read())
        return hashlib.sha256(self.expected).hexdigest()

    def choose_size(self, limit):
        """Prefers small values, and those next to the end of a page."""
        size = self.generator.randrange(limit >> self.generator.choice([0, 0, 0, 4, 10]))
        if self.generator.random() < 0.25:
            return max(0, size - size % mmap.PAGESIZE + self.generator.randrange(-2, 2))
        return size

    def clip_range(self, start, length):
        start %= len(self.expected) + 1
        return start, min(start + length, len(self.expected))

    def compare_range(self, start, end, actual):
        expected = self.expected[start:end]
        if actual != expected:
            offset = start + len(os.path.commonprefix([bytes(actual), bytes(expected)]))
            raise AssertionError(f"the {len(actual)} bytes from {start} differ at {offset}, expected {len(expected)}")

    def record_write(self, start, data):
        self.expected.extend(bytes(max(0, start - len(self.expected))))
        self.expected[start:start + len(data)] = data

    def read_range(self, start, length):
        start, end = self.clip_range(start, length)
        self.compare_range(start, end, os.pread(self.descriptor, length, start))

    def write_range(self, start, length):
        data = self.generator.randbytes(length)
        assert os.pwrite(self.descriptor, data, start) == length
        self.record_write(start, data)

    def read_mapping(self, start, length):
        start, end = self.clip_range(start, length)
        if start < end:
            with mmap.mmap(self.descriptor, len(self.expected), prot=mmap.PROT_READ) as mapping:
                self.compare_range(start, end, mapping[start:end])

    def write_mapping(self, start, length):
        if start + length > len(self.expected):
            self.truncate_file(start + length, 0)
        data = self.generator.randbytes(length)
        with mmap.mmap(self.descriptor, len(self.expected)) as mapping:
            mapping[start:start + length] = data
            if self.generator.random() < 0.5:
                mapping.flush()
        self.record_write(start, data)

    def truncate_file(self, size, _):
        os.ftruncate(self.descriptor, size)
        self.expected = self.expected[:size].ljust(size, b"\0")

    def call_with_flag(self, flag, operation, start, length):
        fcntl.fcntl(self.descriptor, fcntl.F_SETFL, flag)
        operation(start, length)
        fcntl.fcntl(self.descriptor, fcntl.F_SETFL, 0)

    def read_directly(self, start, length):
        self.call_with_flag(os.O_DIRECT, self.read_range, start, length)

    def write_directly(self, start, length):
        self.call_with_flag(os.O_DIRECT, self.write_range, start, length)

    def append_bytes(self, _, length):
        if len(self.expected) < MAX_FILE_BYTES:
            self.call_with_flag(os.O_APPEND, self.write_range, len(self.expected), length)

    def copy_range(self, target, length):
        start, end = self.clip_range(self.choose_size(MAX_FILE_BYTES), length)
        if start < end and (end <= target or target + end - start <= start):
            byte_count = os.copy_file_range(self.descriptor, self.descriptor, end - start, start, target)
            self.record_write(target, self.expected[start:start + byte_count])

    def sync_file(self, *_):
        os.fsync(self.descriptor)

    def drop_cache(self, *_):
        os.fsync(self.descriptor)
        os.posix_fadvise(self.descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def reopen_file(self, *_):
        os.close(self.descriptor)
        self.descriptor = os.open(self.path, os.O_RDWR)
