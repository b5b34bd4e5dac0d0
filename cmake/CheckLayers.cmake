# Fails if a folder of SOURCES includes a header from its own layer or a higher one.
# Run by the build, with cmake -P.
cmake_minimum_required(VERSION 3.25)

set(layers
  "base"
  "protocol"
  "os"
  "weights log net blob arrow_reader"
  "shard session relay master agent store input status generate"
  "client model_io"
  "models"
  "train predict gate"
  "submit serve"
  "roles"
  "cli"
)

# The public headers hold only vocabulary, and unit tests may use the simulator's world.
set(allowed nightjar sim)
file(GLOB unplaced RELATIVE ${SOURCES} ${SOURCES}/*)
foreach(layer IN LISTS layers)
  separate_arguments(layer)
  foreach(folder IN LISTS layer)
    file(GLOB_RECURSE files ${SOURCES}/${folder}/*.cc ${SOURCES}/${folder}/*.h)
    foreach(file IN LISTS files)
      file(STRINGS ${file} includes REGEX "^#include \"[a-z_]+/")
      list(TRANSFORM includes REPLACE "^#include \"([a-z_]+)/.*" "\\1")
      list(REMOVE_ITEM includes ${folder} ${allowed})
      if(includes)
        message(SEND_ERROR "${file} may include only lower layers, not: ${includes}")
      endif()
    endforeach()
  endforeach()
  list(APPEND allowed ${layer})
  list(REMOVE_ITEM unplaced ${layer})
endforeach()
if(unplaced)
  message(SEND_ERROR "Give these folders a layer in ${CMAKE_CURRENT_LIST_FILE}: ${unplaced}")
endif()
