find_package(BZip2 REQUIRED)
throng_add_test(importer throng_importer throng_compiler throng_reference BZip2::BZip2)
