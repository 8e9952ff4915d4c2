.PHONY: build demo test generate check-go check-fuse

# $(call require_program,PROGRAM,WHAT TO INSTALL)
require_program = @command -v $(1) >/dev/null || { echo "missing prerequisite: $(1) (install $(2))" >&2; exit 1; }

# The engine's simulations run one coroutine at a time, and need over 100 GB of memory under the race detector.
unit_test_packages = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./internal/... | awk '!/devclustertest/ && $$1 !~ /engine$$/ {print $$1}')

build: check-go
	go build ./cmd/duplexfs

demo: check-fuse build
	./duplexfs demo

# -count=1 because the end-to-end tests build the product in a subprocess, which the test cache cannot see.
test: check-go check-fuse
	test/install-prerequisites
	go test -count=1 -timeout 60m ./...
	@echo go test -race on the unit tests
	@go test -race -timeout 60m $(unit_test_packages)

generate: check-go
	go generate ./...

check-go:
	$(call require_program,go,Go 1.26 or later)

check-fuse:
	@test -w /dev/fuse || { echo "missing prerequisite: a writable /dev/fuse (run modprobe fuse; a container needs --device /dev/fuse --cap-add SYS_ADMIN)" >&2; exit 1; }
ifneq ($(shell id -u),0)
	$(call require_program,fusermount3,the fuse3 package)
endif
