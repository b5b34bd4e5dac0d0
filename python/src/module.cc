#include "binding.h"
#include "os/process.h"

PYBIND11_MODULE(_core, module) {
  nightjar::LogToStderr();
  nightjar::python::BindTypes(module);
  nightjar::python::BindTask(module);
  nightjar::python::BindModel(module);
}
