#pragma once

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

namespace treecast {

using MetricLabels = std::vector<prometheus::ClientMetric::Label>;

/// Groups samples into families. Names get the prefix "treecast_".
class MetricSet {
 public:
  void add_gauge(const std::string& name, std::string_view help, const MetricLabels& labels, auto value) {
    add_sample(name, help, prometheus::MetricType::Gauge, labels).gauge.value = static_cast<double>(value);
  }

  void add_counter(const std::string& name, std::string_view help, const MetricLabels& labels, double value) {
    add_sample(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
  }

  std::string serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& add_sample(const std::string& name, std::string_view help, prometheus::MetricType type,
                                       const MetricLabels& labels) {
    const std::string full_name = "treecast_" + name;
    auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, {full_name, std::string(help), type});
    return family->metric.emplace_back(prometheus::ClientMetric{.label = labels});
  }

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace treecast
