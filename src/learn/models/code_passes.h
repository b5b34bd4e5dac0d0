// The passes over the hot codes of a step's columns, from a value for each code to one for each row
// and back.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace nightjar {

struct CodedColumn {
  const uint8_t* narrow = nullptr;  // One of these two has a code for each row.
  const uint16_t* wide = nullptr;
  uint32_t codes = 0;
  uint32_t first_value = 0;  // Where its code 0 is among the values by code.
};

// A visit to a table costs the same whatever its size, so columns with few codes are joined: their
// codes are the digits of one number, whose table has every combination.
class CodePasses {
 public:
  void Plan(std::vector<CodedColumn> columns, size_t rows);

  // Adds to each row the values of its codes.
  void Gather(const float* by_code, float* by_row) const;
  // Adds to each code the values of its rows, each rounded to about 1/16,384 of their mean size.
  void Scatter(const float* by_row, float* by_code) const;

 private:
  struct Joined {
    std::span<const CodedColumn> columns;  // The first is the lowest digit.
    uint32_t codes;
  };

  template <size_t kCount>
  void GatherGroup(std::span<const Joined, kCount> group, const float* by_code,
                   float* by_row) const;
  template <size_t kCount>
  void ScatterGroup(std::span<const Joined, kCount> group, std::span<const int32_t> terms,
                    size_t first_row, float unit, float* by_code) const;
  static void ForEachGroup(std::span<const Joined> left, auto pass);

  size_t rows_ = 0;
  std::vector<CodedColumn> columns_;
  std::vector<Joined> joined_;
  size_t group_codes_ = 0;  // At most.
};

}  // namespace nightjar
