#include "binding.h"

PYBIND11_MODULE(_core, module) {
  nightjar::python::BindTypes(module);
  nightjar::python::BindTask(module);
  nightjar::python::BindModel(module);
}
