.PHONY: build test generate

build:
	go build ./cmd/duplexfs

test:
	go test -timeout 60m ./...

generate:
	go generate ./...
