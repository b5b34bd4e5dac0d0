#include "binding.h"
#include "io/os/process.h"

PYBIND11_MODULE(_core, module) {
  nightjar::LogToStderr();
  // The first array makes pybind11 import NumPy inside a static's guard. Two threads that did so at
  // once would deadlock, one with the guard and the other with the GIL.
  nightjar::python::NewArray<float>({0});
  nightjar::python::BindTypes(module);
  nightjar::python::BindTask(module);
  nightjar::python::BindModel(module);
  nightjar::python::BindTorch(module);
  nightjar::python::BindTorchScoring(module);
}
