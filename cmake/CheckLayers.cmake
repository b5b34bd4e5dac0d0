# Fails if a folder of SOURCES includes a header from its own layer or a higher one.
# Run by the build, with cmake -P.
cmake_minimum_required(VERSION 3.25)

# The arguments are layers, from the lowest. Each is a list of folders.
function(check_layers)
  # The public headers hold only vocabulary, and unit tests may use the simulator's world.
  set(allowed nightjar sim hwy google)
  file(GLOB_RECURSE unplaced RELATIVE ${SOURCES} ${SOURCES}/*.cc ${SOURCES}/*.h ${SOURCES}/*.proto)
  foreach(layer IN LISTS ARGN)
    separate_arguments(layer)
    foreach(folder IN LISTS layer)
      set(files ${unplaced})
      list(FILTER files INCLUDE REGEX "^${folder}/")
      list(FILTER unplaced EXCLUDE REGEX "^${folder}/")
      string(JOIN "|" pattern ${folder} ${allowed})
      foreach(file IN LISTS files)
        file(STRINGS ${SOURCES}/${file} includes REGEX "^(#include|import) \"[a-z_]+/")
        list(FILTER includes EXCLUDE REGEX "\"(${pattern})/|\"data/input/test_files.h")
        if(includes)
          message(SEND_ERROR "src/${file} may include only lower layers, not: ${includes}")
        endif()
      endforeach()
    endforeach()
    list(APPEND allowed ${layer})
  endforeach()
  list(REMOVE_ITEM unplaced data/input/test_files.h)
  if(unplaced)
    message(SEND_ERROR "Give these files' folders a layer in ${CMAKE_CURRENT_LIST_FILE}: ${unplaced}")
  endif()
endfunction()

check_layers(
  "base"
  "core/protocol"
  "core/table core/storage"
  "core/replica core/session core/master"
  "job"
  "io/os"
  "io/net io/blob"
  "cluster/records"
  "cluster/sharing"
  "cluster/agent cluster/store cluster/status"
  "data/arrow_reader data/generate"
  "data/input/archive data/input/encode"
  "data/input/text"
  "data/input/parquet"
  "data/input/read"
  "data/input/schema"
  "data/input/plan"
  "registry/model_io"
  "registry/gate"
  "learn/calibration learn/client"
  "learn/models"
  "learn/train"
  "serving/predict"
  "serving/export serving/library serving/service"
  "cli/submit"
  "cli/forget cli/roles"
  "cli/commands"
)
