"""Executes system calls for the differential test. Go cannot fork without exec.

Each thread connects to the abstract socket in argv[1], and answers each line of JSON with one line of text.
Offsets and sizes count cells of CellBytes equal bytes. A cell of zeros is shown as "_".
"""
import ctypes, errno, fcntl, json, mmap, os, signal, socket, struct, sys, threading, warnings

warnings.simplefilter("ignore", DeprecationWarning)  # The other threads are idle during a fork.
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
MS_SYNC = 4
FLOCK_FORMAT = "hhqqi4x"
MAPPED_CELL_COUNT = 64
descriptors = {}
mappings = {}
connections = []


def format_size(size, cell_bytes):
    return f"{size / cell_bytes:.12g}"


def format_content(content, cell_bytes):
    cells = (content[offset:offset + cell_bytes] for offset in range(0, len(content), cell_bytes))
    return "".join(chr(cell[0] or ord("_")) if cell == cell[:1] * cell_bytes else "?" for cell in cells)


def read_content(descriptor):
    content = b""
    while data := os.pread(descriptor, 256 << 10, len(content)):
        content += data
    return content


def access_mapping(descriptor, offset, data):
    """Stores and syncs data, or returns the content if data is empty. The mmap module would close a duplicate."""
    size = os.fstat(descriptor).st_size
    if data and offset + len(data) > size:  # The store would raise SIGBUS.
        raise OSError(errno.ERANGE, "store")
    if size == 0:
        return b""
    address = libc.mmap(None, size, mmap.PROT_READ | (mmap.PROT_WRITE if data else 0), mmap.MAP_SHARED, descriptor, 0)
    if address == -1:
        raise OSError(ctypes.get_errno(), "mmap")
    try:
        if not data:
            return ctypes.string_at(address, size)
        ctypes.memmove(address + offset, data, len(data))
        if libc.msync(address, size, MS_SYNC) != 0:
            raise OSError(ctypes.get_errno(), "msync")
        return b""
    finally:
        libc.munmap(address, size)


def read_mapping(address, cell_bytes):
    """Returns the content without its final zeros. /proc gives an error for a page that would raise SIGBUS."""
    def read_memory(memory):
        return os.pread(memory, MAPPED_CELL_COUNT * cell_bytes, address)
    try:
        return apply_to_file("/proc/self/mem", os.O_RDONLY, read_memory).rstrip(b"\0")
    except OSError:
        return b""


def list_paths():
    return sorted(os.path.join(directory, name)[2:] for directory, _, names in os.walk(".") for name in names)


def apply_to_file(path, flags, function):
    descriptor = os.open(path, flags)
    try:
        return function(descriptor)
    finally:
        os.close(descriptor)


def call_fcntl(descriptor, command, mode, offset=0, length=0):
    lock = struct.pack(FLOCK_FORMAT, [fcntl.F_UNLCK, fcntl.F_RDLCK, fcntl.F_WRLCK][mode], os.SEEK_SET, offset, length, 0)
    return struct.unpack(FLOCK_FORMAT, fcntl.fcntl(descriptor, command, lock))[0]


def execute_request(request):
    descriptor, path, cell_bytes = descriptors.get(request["Descriptor"]), request["Path"], request["CellBytes"]
    offset, length = request["Offset"] * cell_bytes, request["Length"] * cell_bytes
    data = b"".join(bytes([cell]) * cell_bytes for cell in request["Data"].encode())
    mode, blocks = request["Mode"], request["Blocks"]
    match request["Call"]:
        case "fork":
            if (child := os.fork()) == 0:
                while connections:
                    os.close(connections.pop().detach())
                serve_requests()
            return child
        case "thread":
            threading.Thread(target=serve_requests).start()
        case "exit":
            os._exit(0)
        case "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        case "wait":
            os.waitpid(request["NewID"], 0)
        case "chdir":
            os.chdir(path)
            os.makedirs("d", exist_ok=True)
        case "open":
            descriptors[request["NewID"]] = os.open(path, request["Flags"], 0o644)
        case "reopen":
            descriptors[request["NewID"]] = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
        case "dup":
            descriptors[request["NewID"]] = os.dup(descriptor)
        case "map":
            is_writable = fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND) == os.O_RDWR
            protection = mmap.PROT_READ | (mmap.PROT_WRITE if is_writable else 0)
            address = libc.mmap(None, MAPPED_CELL_COUNT * cell_bytes, protection, mmap.MAP_SHARED, descriptor, 0)
            if address == -1:
                raise OSError(ctypes.get_errno(), "mmap")
            mappings[request["NewID"]] = address
        case "mapped-load":
            return format_content(read_mapping(mappings[request["Descriptor"]], cell_bytes), cell_bytes)
        case "mapped-store":
            ctypes.memmove(mappings[request["Descriptor"]] + offset, data, len(data))
            if libc.msync(mappings[request["Descriptor"]], MAPPED_CELL_COUNT * cell_bytes, MS_SYNC) != 0:
                raise OSError(ctypes.get_errno(), "msync")
        case "close" if request["Descriptor"] in mappings:
            libc.munmap(mappings.pop(request["Descriptor"]), MAPPED_CELL_COUNT * cell_bytes)
        case "close":
            os.close(descriptor)
        case "read":
            return format_content(read_content(descriptor), cell_bytes)
        case "write":
            return format_size(os.pwrite(descriptor, data, offset), cell_bytes)
        case "load" | "store":
            return format_content(access_mapping(descriptor, offset, data), cell_bytes)
        case "ftruncate":
            os.ftruncate(descriptor, length)
        case "fsync":
            os.fsync(descriptor)
        case "fstat":
            return format_size(os.fstat(descriptor).st_size, cell_bytes)
        case "lseek":
            return format_size(os.lseek(descriptor, 0, os.SEEK_END), cell_bytes)
        case "flock":
            fcntl.flock(descriptor, [fcntl.LOCK_UN, fcntl.LOCK_SH, fcntl.LOCK_EX][mode] | (0 if blocks else fcntl.LOCK_NB))
        case "setlk":
            call_fcntl(descriptor, fcntl.F_SETLKW if blocks else fcntl.F_SETLK, mode, offset, length)
        case "ofd-setlk":
            call_fcntl(descriptor, fcntl.F_OFD_SETLKW if blocks else fcntl.F_OFD_SETLK, mode, offset, length)
        case "getlk":
            return "" if call_fcntl(descriptor, fcntl.F_GETLK, mode, offset, length) == fcntl.F_UNLCK else "EAGAIN"
        case "stat":
            return format_size(os.stat(path).st_size, cell_bytes)
        case "truncate":
            os.truncate(path, length)
        case "rename":
            os.rename(path, request["NewPath"])
        case "unlink":
            os.unlink(path)
        case "list":
            return " ".join(path for path in list_paths() if ".conflict-" not in path)
        case "list-copies":
            contents = (apply_to_file(path, os.O_RDONLY, read_content) for path in list_paths() if ".conflict-" in path)
            return "".join(sorted(f"[{format_content(content, cell_bytes)}]" for content in contents))
        case "await-releases":
            for path in list_paths():
                apply_to_file(path, os.O_WRONLY, lambda opened: call_fcntl(opened, fcntl.F_GETLK, 1))
        case unknown:
            raise ValueError(f"unknown call {unknown}")
    return ""


def serve_requests():
    connection = socket.socket(socket.AF_UNIX)
    connections.append(connection)
    try:
        connection.connect(sys.argv[1].replace("@", "\0"))
        for line in connection.makefile():
            try:
                result = execute_request(json.loads(line))
            except OSError as error:
                result = errno.errorcode[error.errno]
            except Exception as error:
                result = repr(error)
            connection.sendall(f"{result}\n".encode())
    finally:
        os._exit(0)


serve_requests()
