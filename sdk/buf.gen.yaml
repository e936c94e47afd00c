version: v2
clean: true
inputs:
  - directory: ../api
    exclude_paths: [../api/parts.proto, ../api/gate.proto, ../api/directory.proto]
plugins:
  - local: protoc-gen-es
    out: src/gen
    opt: [target=ts, import_extension=js]
