.PHONY: build demo test generate check-go check-fuse

# $(call require_program,PROGRAM,WHAT TO INSTALL)
require_program = @command -v $(1) >/dev/null || { echo "missing prerequisite: $(1) (install $(2))" >&2; exit 1; }

build: check-go
	go build ./cmd/duplexfs

demo: check-fuse build
	./duplexfs demo

test: check-go check-fuse
	go test -timeout 60m ./...

generate: check-go
	go generate ./...

check-go:
	$(call require_program,go,Go 1.26 or later)

check-fuse:
	@test -w /dev/fuse || { echo "missing prerequisite: a writable /dev/fuse (run modprobe fuse; a container needs --device /dev/fuse --cap-add SYS_ADMIN)" >&2; exit 1; }
ifneq ($(shell id -u),0)
	$(call require_program,fusermount3,the fuse3 package)
endif
