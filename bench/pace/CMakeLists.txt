add_executable(pace_relays relays.cc)
target_link_libraries(pace_relays PRIVATE nightjar_base)

# The whole program, but with the worker command of worker.cc and the disk of disk.cc.
add_executable(pace_nightjar ${PROJECT_SOURCE_DIR}/src/cli/commands/main.cc worker.cc disk.cc)
target_link_libraries(pace_nightjar PRIVATE nightjar_cli)
target_compile_definitions(pace_nightjar PRIVATE NIGHTJAR_VERSION="${PROJECT_VERSION}"
                                                 AddWorkerCommand=AddSleepingWorkerCommand)
target_link_options(pace_nightjar PRIVATE LINKER:--wrap=pwrite,--wrap=fdatasync)
